package io.sentinelsync.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An operational failure with a stable code. The code and the message survive an RPC. */
public class ServiceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String code;

    public ServiceException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public ServiceException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code.name();
    }

    public String getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    /** Removes the wrappers that futures add. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean isWrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        return isWrapper && cause != null ? unwrapFailure(cause) : failure;
    }

    /** Returns {@code failure} unwrapped, as an INTERNAL_ERROR if it has no code. */
    public static ServiceException from(Throwable failure) {
        Throwable cause = unwrapFailure(failure);
        return cause instanceof ServiceException coded
                ? coded
                : new ServiceException(CoreError.INTERNAL_ERROR, cause.toString(), cause);
    }

    public static boolean hasCode(Throwable failure, ErrorCode code) {
        return unwrapFailure(failure) instanceof ServiceException coded && coded.code.equals(code.name());
    }
}
