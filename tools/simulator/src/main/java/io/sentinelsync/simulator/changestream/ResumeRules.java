package io.sentinelsync.simulator.changestream;

import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.changestream.ResumeTokens.Position;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.LogHead;
import io.sentinelsync.simulator.replica.SourceState.InjectedFault;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Decides what retention and faults do to the tokens and cursors of one stream. No I/O and no clock. */
record ResumeRules(LogHead head, String stream, long nowMillis) {
    boolean hasFault(Class<? extends Fault.Timed> type) {
        return !head.state().findFaults(type, stream, nowMillis).isEmpty();
    }

    /** Returns the {@code _id} of each document whose events the stream's cursors omit. */
    Set<BsonValue> listOmittedIds() {
        return head.state().findFaults(Fault.OmitEvents.class, stream, nowMillis).stream()
                .flatMap(fault -> fault.documentIds().stream())
                .map(BsonString::new)
                .collect(Collectors.toSet());
    }

    /** Returns the commit index after which a cursor that is opened from {@code token} starts. */
    long resolveToken(Position token) {
        long commitIndex = token.commitIndex();
        int redeliveredCount = 0;
        for (InjectedFault injected : listFaultsAfter(token.stateVersion())) {
            checkNotInvalidated(injected.fault());
            if (injected.fault() instanceof Fault.RestoreBackup restore) {
                if (!restore.acceptsOldTokens()) {
                    throw createExpiredError("the database was restored from a backup");
                }
                commitIndex = Math.max(commitIndex, injected.commitIndex());
            } else if (injected.fault() instanceof Fault.SkipOnResume) {
                commitIndex = head.commitIndex();
            } else if (injected.fault() instanceof Fault.CloseCursors close) {
                redeliveredCount = Math.max(redeliveredCount, close.redeliveredEvents());
            }
        }
        if (commitIndex < head.truncatedIndex() && !hasFault(Fault.SkipLostHistory.class)) {
            throw createExpiredError("the change log no longer contains its position");
        }
        return Math.max(head.truncatedIndex(), commitIndex - redeliveredCount);
    }

    /** Returns where a cursor at {@code commitIndex}, opened at {@code stateVersion}, continues, or throws its error. */
    long resolveCursor(long commitIndex, int stateVersion, boolean hasDeliveredEvents) {
        checkNotBlocked();
        for (InjectedFault injected : listFaultsAfter(stateVersion)) {
            checkNotInvalidated(injected.fault());
            if (!(injected.fault() instanceof Fault.Timed)) {
                throw ServerCode.CURSOR_NOT_FOUND.createError("The server closed the cursor.");
            }
        }
        if (commitIndex < head.truncatedIndex() && (hasDeliveredEvents || !hasFault(Fault.SkipLostHistory.class))) {
            throw ServerCode.CAPPED_POSITION_LOST.createError(
                    "The change log no longer contains the cursor's position.");
        }
        return Math.max(commitIndex, head.truncatedIndex());
    }

    void checkNotBlocked() {
        if (hasFault(Fault.BlockStream.class)) {
            throw ServerCode.EXCEEDED_TIME_LIMIT.createError("The change log is temporarily unavailable.");
        }
    }

    private List<InjectedFault> listFaultsAfter(int stateVersion) {
        if (head.state().version() == stateVersion) {
            return List.of();
        }
        return head.state().faults().stream()
                .filter(injected -> injected.version() > stateVersion && injected.affectsStream(stream))
                .toList();
    }

    private static void checkNotInvalidated(Fault fault) {
        if (fault instanceof Fault.InvalidateStream) {
            throw createExpiredError("the stream was invalidated");
        }
    }

    private static CommandException createExpiredError(String cause) {
        return ServerCode.INVALID_OPTIONS.createError("Expired resume token: %s.", cause);
    }
}
