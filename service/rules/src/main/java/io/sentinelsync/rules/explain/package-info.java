/** Explains a user's buckets and whether they contain a document. */
package io.sentinelsync.rules.explain;
