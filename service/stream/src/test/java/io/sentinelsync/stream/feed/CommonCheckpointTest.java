package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommonCheckpointTest {
    private static final int PAGE_RECORD_COUNT = 4;

    private int pageReadCount;

    @Test
    void skipsCheckpointAtWhichAnotherShardOverflowed() {
        CommonHead head = readHead(List.of(createRecords(98, 99, 100), createRecords(98, 99, 102)));

        assertThat(head.checkpointId()).isEqualTo(99);
        assertThat(head.getHighestCheckpointId()).isEqualTo(102);
    }

    @Test
    void skipsEqualIdsOfDifferentHistoriesOrRules() {
        var common = new CheckpointRecord(100, 1, 0);
        var first = List.of(common, new CheckpointRecord(110, 2, 0), new CheckpointRecord(111, 4, 0));
        var second = List.of(common, new CheckpointRecord(110, 3, 0), new CheckpointRecord(111, 4, 1));

        assertThat(readHead(List.of(first, second)).checkpointId()).isEqualTo(100);
    }

    @Test
    void readsTwoPagesPerShardHoweverFarOneShardLags() {
        List<CheckpointRecord> ahead =
                createRecords(LongStream.range(1, 100_000).toArray());

        assertThat(readHead(List.of(ahead, createRecords(4, 5))).checkpointId()).isEqualTo(5);
        assertThat(pageReadCount).isEqualTo(4);
    }

    @Test
    void refusesEarlierCheckpointOnceRecoveredShardHasDeletedItsRecords() {
        assertThatThrownBy(() -> readHead(List.of(createRecords(200), createRecords(99, 100, 110))))
                .matches(failure -> ServiceException.hasCode(failure, FeedError.STREAM_RECOVERING));
    }

    @Test
    void hasNoCheckpointUntilEveryShardHasPublished() {
        CommonHead head = readHead(List.of(createRecords(1, 2), createRecords()));

        assertThat(head.checkpointId()).isZero();
        assertThat(head.state()).isEqualTo(StreamState.SNAPSHOTTING);
    }

    @Test
    void findsHighestElementOfIntersectionAcrossPages() {
        for (int seed = 0; seed < 2_000; seed++) {
            var random = new Random(seed);
            List<List<CheckpointRecord>> shards = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                double density = random.nextDouble();
                shards.add(createRecords(LongStream.rangeClosed(1, 1 + random.nextInt(60))
                        .filter(id -> id == 1 || random.nextDouble() < density)
                        .toArray()));
            }
            List<CheckpointRecord> intersection = new ArrayList<>(shards.get(0));
            shards.forEach(intersection::retainAll);

            assertThat(readHead(shards).checkpointId())
                    .as("seed=%d", seed)
                    .isEqualTo(intersection.get(intersection.size() - 1).id());
        }
    }

    private static List<CheckpointRecord> createRecords(long... ids) {
        return LongStream.of(ids)
                .mapToObj(id -> new CheckpointRecord(id, -id, 0))
                .toList();
    }

    private CommonHead readHead(List<List<CheckpointRecord>> recordsByShard) {
        return CommonCheckpoint.readHead(new StreamId(1), recordsByShard.size(), (shardId, maxId) -> {
                    pageReadCount++;
                    List<CheckpointRecord> records = Lists.reverse(recordsByShard.get(shardId.getIndex()));
                    long lastId = records.isEmpty() ? 0 : records.get(0).id();
                    return CompletableFuture.completedFuture(new CheckpointPage(
                            new StreamHead(new LogPosition(lastId, 0), 0, lastId, lastId, StreamState.STREAMING),
                            records.stream()
                                    .filter(record -> record.id() <= maxId)
                                    .limit(PAGE_RECORD_COUNT)
                                    .toList()));
                })
                .join();
    }
}
