package io.sentinelsync.replicator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.StreamHead;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes each accepted entry to the feeds once, in order. The leader passes an entry as soon as it learns that the
 * entry is committed; any other entry is passed when it is applied. So the head can be a few entries ahead of the
 * document index. Thread-safe.
 */
final class FeedHead {
    /** An entry that follows the previous accepted one, and the state after it. */
    record AcceptedEntry(Bytes encoded, LogEntry entry, AppliedState state) {}

    private final StreamStateMachine.Owner owner;
    private final CheckpointHistory checkpoints;

    /** The published entries that await their apply. Ratis's limit on pending entries bounds them. */
    @GuardedBy("this")
    private final Queue<AcceptedEntry> unappliedEntries = new ArrayDeque<>();

    /** The last index that was published, applied or rejected. */
    @GuardedBy("this")
    private long lastIndex;

    private volatile StreamHead head = StreamHead.INITIAL;

    FeedHead(StreamStateMachine.Owner owner, CheckpointHistory checkpoints) {
        this.owner = owner;
        this.checkpoints = checkpoints;
    }

    StreamHead getHead() {
        return head;
    }

    synchronized void setHead(StreamHead newHead) {
        unappliedEntries.clear();
        checkpoints.reset();
        lastIndex = newHead.position().index();
        head = newHead;
    }

    /** Publishes a committed entry before its apply. All earlier entries must have been published or applied. */
    synchronized void publishCommitted(long index, Bytes encoded) {
        AcceptedEntry accepted = index > lastIndex ? publishIfAccepted(index, encoded) : null;
        if (accepted != null) {
            unappliedEntries.add(accepted);
        }
    }

    /** Returns null if the entry at {@code index} does not follow {@code appliedHead}, and otherwise ensures that it is published. */
    synchronized @Nullable AcceptedEntry publishApplied(long index, Bytes encoded, StreamHead appliedHead) {
        AcceptedEntry published = unappliedEntries.peek();
        if (published == null) {
            return publishIfAccepted(index, encoded);
        }
        if (published.state().head().position().index() == index
                && published.encoded().equals(encoded)) {
            return unappliedEntries.remove();
        }
        if (AppliedState.acceptEntry(appliedHead, index, LogEntry.decode(encoded), encoded) == null) {
            return null;
        }
        // The other members resumed from old disks, so the log has lost entries that were committed.
        setHead(appliedHead);
        owner.resetHead(appliedHead);
        return publishIfAccepted(index, encoded);
    }

    @GuardedBy("this")
    private @Nullable AcceptedEntry publishIfAccepted(long index, Bytes encoded) {
        lastIndex = Math.max(lastIndex, index);
        LogEntry entry = LogEntry.decode(encoded);
        AppliedState state = AppliedState.acceptEntry(head, index, entry, encoded);
        if (state == null) {
            return null;
        }
        checkpoints.addEntry(entry);
        head = state.head();
        owner.publishEntry(entry.toFeedEntry(state.head()));
        return new AcceptedEntry(encoded, entry, state);
    }
}
