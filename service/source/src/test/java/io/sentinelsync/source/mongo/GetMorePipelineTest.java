package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.GetMorePipeline.MIN_OVERLAPPED_REPLY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test's thread runs the pipeline's tasks, and the server numbers its replies in the order in which it executes the commands. */
final class GetMorePipelineTest {
    private final TransferLimit transferLimit = new TransferLimit(Duration.ofHours(1));
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final GetMorePipeline pipeline = new GetMorePipeline(this::runGetMore, transferLimit, tasks::add);
    private final List<Integer> finishedIndexes = new ArrayList<>();
    private int commandCount;
    private int replyBytes = MIN_OVERLAPPED_REPLY_BYTES;
    private int failingIndex = -1;
    private long maxUnreadBytes = Long.MAX_VALUE;

    @BeforeEach
    void allowReadAhead() {
        pipeline.setReadAhead(true);
        for (int count = 0; count < TransferLimit.MAX_REPLY_COUNT; count++) {
            transferLimit.recordTransfer(0);
        }
    }

    @Test
    void returnsRepliesInOrderOfCommandsWhenLaterOnesArriveFirst() {
        assertThat(readIndex()).isZero();
        assertThat(finishedIndexes).startsWith(5, 4, 3, 2, 1, 0);

        for (int index = 1; index < 20; index++) {
            assertThat(readIndex()).isEqualTo(index);
        }
    }

    @Test
    void sendsNothingAheadOfSmallReply() {
        replyBytes = MIN_OVERLAPPED_REPLY_BYTES - 1;

        readIndex();

        assertThat(commandCount).isOne();
        assertThat(pipeline.hasUnreadReplies()).isFalse();
    }

    @Test
    void stopsAtLimitOfUnreadBytes() {
        maxUnreadBytes = 2L * replyBytes;

        readIndex();

        assertThat(finishedIndexes).containsExactly(1, 0, 2);
    }

    @Test
    void returnsUnreadRepliesAfterReadAheadHasEnded() {
        readIndex();
        int sentCount = commandCount;
        pipeline.setReadAhead(false);

        for (int index = 1; index < sentCount; index++) {
            assertThat(pipeline.hasUnreadReplies()).isTrue();
            assertThat(readIndex()).isEqualTo(index);
        }

        assertThat(pipeline.hasUnreadReplies()).isFalse();
        assertThat(commandCount).isEqualTo(sentCount);
    }

    @Test
    void returnsNoReplyAfterOneThatWasLost() {
        failingIndex = 2;

        assertThat(List.of(readIndex(), readIndex())).containsExactly(0, 1);

        assertThat(finishedIndexes).contains(3);
        assertThatThrownBy(this::readIndex).isInstanceOf(SourceException.class);
        assertThatThrownBy(this::readIndex).isInstanceOf(SourceException.class);
        assertThat(commandCount).isEqualTo(TransferLimit.MAX_REPLY_COUNT);
    }

    @Test
    void suspendsReadAheadFromItsFailureUntilNewSentinelEvent() {
        failingIndex = 1;

        readIndex();

        assertThat(transferLimit.getMaxReplyCount()).isOne();
        transferLimit.recordProgress();
        assertThat(transferLimit.getMaxReplyCount()).isEqualTo(TransferLimit.MAX_REPLY_COUNT);
    }

    @Test
    void overlapsFewerRepliesOnSlowLink() {
        transferLimit.recordTransfer(Duration.ofHours(1).toNanos());
        assertThat(transferLimit.getMaxReplyCount()).isEqualTo(3);
        transferLimit.recordTransfer(Duration.ofHours(1).toNanos());

        readIndex();

        assertThat(commandCount).isOne();
    }

    private int readIndex() {
        int index = pipeline.readReply(new BsonDocument(), maxUnreadBytes)
                .document()
                .getInt32("index")
                .getValue();
        runTasks();
        return index;
    }

    /** Every command that starts during a reply finishes before that reply. */
    private RawBsonDocument runGetMore(BsonDocument getMore, boolean isReadAhead, IntConsumer replyListener) {
        int index = commandCount++;
        assertThat(tasks)
                .as("commands sent before the start of reply %d", index)
                .isEmpty();
        replyListener.accept(replyBytes);
        runTasks();
        if (index == failingIndex) {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The reply has stopped arriving.");
        }
        finishedIndexes.add(index);
        return RawBsonDocument.parse("{index: %d}".formatted(index));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
