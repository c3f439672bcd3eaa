/** Verifies clients' JWTs. */
package io.sentinelsync.gateway.auth;
