/**
 * The adapter for sources that speak the MongoDB wire protocol. The official driver provides discovery, TLS and
 * authentication. Commands are sent raw, because the driver's change stream resumes by itself and can skip events.
 */
package io.sentinelsync.source.mongo;
