/**
 * Compiles sync rules and evaluates them: a document to its bucket rows, and a request to its buckets. The entry point
 * is {@link io.sentinelsync.rules.SyncRules}. Nothing in this module performs I/O or reads a clock.
 */
package io.sentinelsync.rules;
