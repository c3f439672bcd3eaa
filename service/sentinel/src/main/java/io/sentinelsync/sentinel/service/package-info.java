/** Runs the sentinel protocol on a node: threads, RPC, metadata and the source. */
package io.sentinelsync.sentinel.service;
