/** Parses requests and encodes the lines of the client protocol. */
package io.sentinelsync.gateway.protocol;
