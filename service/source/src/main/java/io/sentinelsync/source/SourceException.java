package io.sentinelsync.source;

import io.sentinelsync.core.ServiceException;
import org.jspecify.annotations.Nullable;

/** A failure of the source. Its message contains no credentials. */
public final class SourceException extends ServiceException {
    private static final long serialVersionUID = 1;

    /** What the caller does about the failure. */
    public enum Kind {
        /** Retry after a short delay. The adapter prefers another server for the retry. */
        TRANSIENT,
        /** The change stream cannot continue from its position: re-snapshot. */
        POSITION_LOST,
        /** Show the message and retry slowly, keeping the position, until an operator applies the remedy. */
        MISCONFIGURED
    }

    private final Kind kind;
    private final String problem;
    private final String remedy;

    public SourceException(SourceError code, String problem) {
        this(code, problem, "", null);
    }

    public SourceException(SourceError code, String problem, String remedy) {
        this(code, problem, remedy, null);
    }

    public SourceException(SourceError code, String problem, String remedy, @Nullable Throwable cause) {
        super(code, remedy.isEmpty() ? problem : problem + " Remedy: " + remedy, cause);
        this.kind = code.getKind();
        this.problem = problem;
        this.remedy = remedy;
    }

    public static boolean hasKind(Throwable failure, Kind expected) {
        return failure instanceof SourceException source && source.kind == expected;
    }

    public Kind getKind() {
        return kind;
    }

    public Finding toFinding(String check) {
        return toFinding(check, remedy);
    }

    /** Returns a finding with {@code otherRemedy} instead of this failure's own. */
    public Finding toFinding(String check, String otherRemedy) {
        return new Finding(check, Finding.Severity.ERROR, problem, otherRemedy);
    }
}
