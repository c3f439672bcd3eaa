package io.sentinelsync.rules;

import io.sentinelsync.core.ServiceException;
import org.jspecify.annotations.Nullable;

/** A document cannot become a row. The same document and rules always fail in the same way. */
public final class DocumentRejectedException extends ServiceException {
    private static final long serialVersionUID = 1;

    private final @Nullable String bucket;

    public DocumentRejectedException(String message, Throwable cause) {
        this(message, null, cause);
    }

    public DocumentRejectedException(String message, @Nullable String bucket, @Nullable Throwable cause) {
        super(RulesError.DOCUMENT_REJECTED, message, cause);
        this.bucket = bucket;
    }

    /** Returns a bucket that the rules selected for the document, or null if the selection failed before its first bucket. */
    public @Nullable String getBucket() {
        return bucket;
    }
}
