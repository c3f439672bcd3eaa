/** Collects the state of all nodes and streams for operators. */
package io.sentinelsync.control.status;
