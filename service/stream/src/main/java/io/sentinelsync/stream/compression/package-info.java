/** Compresses each row once, where it is evaluated, and decompresses it where its JSON is needed. */
package io.sentinelsync.stream.compression;
