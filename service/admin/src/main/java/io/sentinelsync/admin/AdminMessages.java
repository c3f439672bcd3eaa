package io.sentinelsync.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of admin requests and responses that have no record in {@code control}. */
public final class AdminMessages {
    /** The record of a metadata export that holds a node's copy, which no quorum has confirmed. */
    public static final String EXPORTED_WITHOUT_QUORUM = "exported-without-quorum";

    public record Takeover(boolean force) {}

    public record SourceMove(String to) {}

    public record ResnapshotConfirmation(String database) {}

    /** What a command changed. Releases before 0.3.0 send no {@code message} for the commands of a stream. */
    public record Outcome(@Nullable String message) {}

    /** {@code message} names the restored versions. Releases before 0.5.0 omit it. */
    public record RestoreResult(
            List<String> restoredRuleSets, @Nullable String message) {}

    private AdminMessages() {}
}
