package io.sentinelsync.rules;

import io.sentinelsync.core.ServiceException;

/** A document cannot become a row. The same document and rules always fail in the same way. */
public final class DocumentRejectedException extends ServiceException {
    private static final long serialVersionUID = 1;

    public DocumentRejectedException(String message, Throwable cause) {
        super(RulesError.DOCUMENT_REJECTED, message, cause);
    }
}
