/** Verifies tablets' JWTs. */
package io.sentinelsync.gateway.auth;
