/** Starts clusters of real processes on one machine, and talks to running ones. */
package io.sentinelsync.localcluster;
