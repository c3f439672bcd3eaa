/** Reaches the system under test: the admin API, the source and its commit order. */
package io.sentinelsync.bench.access;
