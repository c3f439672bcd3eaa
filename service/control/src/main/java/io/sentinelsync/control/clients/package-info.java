/**
 * Lists the clients that lack recent data. Each gateway stores its own clients on its disk, and a query merges the entries of
 * all gateways. The list compares the wall clocks of nodes, and no safety decision reads it (I2).
 */
package io.sentinelsync.control.clients;
