package io.sentinelsync.stream.compression;

import io.sentinelsync.core.ErrorCode;

/** Reasons why a row cannot be decompressed. */
public enum CompressionError implements ErrorCode {
    /** The metadata has no dictionary with the ID that a row names, so the stream is rebuilt. */
    ROW_DICTIONARY_MISSING
}
