/** Wires the services of one node together. */
package io.sentinelsync.server;
