package io.sentinelsync.replicator.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedHeadTest {
    private final StreamStateMachineTest.RecordingOwner owner = new StreamStateMachineTest.RecordingOwner();
    private final FeedHead feedHead = new FeedHead(owner, new CheckpointHistory(null));
    private final Bytes first = StreamStateMachineTest.encodeEntry(0, 1);
    private final Bytes second = StreamStateMachineTest.encodeEntry(first.computeHash(), 2);
    private final Bytes rival = StreamStateMachineTest.encodeEntry(first.computeHash(), 9);
    private StreamHead appliedHead = StreamHead.INITIAL;

    @Test
    void publishesEachEntryOnceWhetherItsCommitOrItsApplyComesFirst() {
        assertThat(applyEntry(1, first)).isTrue();
        feedHead.publishCommitted(1, first);
        feedHead.publishCommitted(2, first);
        feedHead.publishCommitted(3, second);
        feedHead.publishCommitted(4, rival);
        assertThat(listPublishedIndexes()).containsExactly(1L, 3L);

        assertThat(List.of(applyEntry(2, first), applyEntry(3, second), applyEntry(4, rival)))
                .containsExactly(false, true, false);

        assertThat(listPublishedIndexes()).containsExactly(1L, 3L);
        assertThat(feedHead.getHead()).isEqualTo(appliedHead);
        assertThat(owner.resetHead).isNull();
    }

    @Test
    void resetsFeedsWhenLogHasLostPublishedEntry() {
        applyEntry(1, first);
        StreamHead common = appliedHead;
        feedHead.publishCommitted(2, second);

        assertThat(applyEntry(2, rival)).isTrue();

        assertThat(owner.resetHead).isEqualTo(common);
        assertThat(feedHead.getHead().position()).isEqualTo(new LogPosition(2, rival.computeHash()));
        assertThat(listPublishedIndexes()).containsExactly(1L, 2L, 2L);
    }

    private boolean applyEntry(long index, Bytes encoded) {
        FeedHead.AcceptedEntry accepted = feedHead.publishApplied(index, encoded, appliedHead);
        appliedHead = accepted == null ? appliedHead : accepted.state().head();
        return accepted != null;
    }

    private List<Long> listPublishedIndexes() {
        return Lists.transform(
                owner.publishedEntries, entry -> entry.head().position().index());
    }
}
