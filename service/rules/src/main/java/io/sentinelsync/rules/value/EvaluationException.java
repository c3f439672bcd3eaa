package io.sentinelsync.rules.value;

/** A value is malformed, exceeds a limit, or is outside the domain of an operator. */
public final class EvaluationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public EvaluationException(String message) {
        super(message, null, false, false);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
