package io.sentinelsync.control.verify;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accumulates the report of one verification. Thread-safe. */
final class Findings {
    private static final Logger LOG = LoggerFactory.getLogger(Findings.class);
    private static final int MAX_LISTED_DIFFERENCES = 1000;

    private final String id = UUID.randomUUID().toString();
    private final StreamId streamId;

    @GuardedBy("this")
    private final Map<String, Integer> unverifiedCopies = new TreeMap<>();

    @GuardedBy("this")
    private final List<String> differences = new ArrayList<>();

    @GuardedBy("this")
    private VerificationReport.State state = VerificationReport.State.RUNNING;

    @GuardedBy("this")
    private @Nullable String failure;

    @GuardedBy("this")
    private long sourceDocumentCount;

    @GuardedBy("this")
    private long storedRowCount;

    @GuardedBy("this")
    private long changedRowCount;

    @GuardedBy("this")
    private long differenceCount;

    Findings(StreamId streamId) {
        this.streamId = streamId;
    }

    /** Row IDs come from users, and a description goes to the log and to a terminal. */
    static String replaceControlCharacters(String text) {
        return CharMatcher.javaIsoControl().replaceFrom(text, '?');
    }

    synchronized void addSourceDocuments(int count) {
        sourceDocumentCount += count;
    }

    synchronized void addStoredRows(int count) {
        storedRowCount += count;
    }

    synchronized void addChangedRows(long count) {
        changedRowCount += count;
    }

    synchronized void addUnverifiedCopy(NodeId nodeId) {
        unverifiedCopies.merge(nodeId.value(), 1, Integer::sum);
    }

    synchronized void addDifference(String text) {
        String description = replaceControlCharacters(text);
        LOG.error("Difference in streamId={}: {}", streamId, description);
        if (differenceCount++ < MAX_LISTED_DIFFERENCES) {
            differences.add(description);
        }
    }

    /** {@code failureMessage} is null if the verification ran to its end. */
    synchronized void markFinished(@Nullable String failureMessage) {
        failure = failureMessage;
        state = failureMessage == null ? VerificationReport.State.COMPLETE : VerificationReport.State.FAILED;
    }

    synchronized VerificationReport getReport() {
        return new VerificationReport(
                id,
                streamId,
                state,
                failure,
                sourceDocumentCount,
                storedRowCount,
                changedRowCount,
                new TreeMap<>(unverifiedCopies),
                differenceCount,
                List.copyOf(differences));
    }
}
