package io.sentinelsync.replicator.log;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ServiceException;

/** Why a stream is in a state, for status and the event history. */
public record Reason(String code, String message) {
    public static Reason of(ErrorCode code, String message) {
        return new Reason(code.name(), message);
    }

    public static Reason fromFailure(Throwable failure) {
        ServiceException coded = ServiceException.from(failure);
        return new Reason(coded.getCode(), coded.getMessage());
    }

    public boolean hasCode(ErrorCode expected) {
        return code.equals(expected.name());
    }

    public ErrorCode toErrorCode() {
        return this::code;
    }
}
