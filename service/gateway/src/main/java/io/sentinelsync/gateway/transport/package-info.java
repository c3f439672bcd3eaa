/** Clients' HTTP and RSocket connections. */
package io.sentinelsync.gateway.transport;
