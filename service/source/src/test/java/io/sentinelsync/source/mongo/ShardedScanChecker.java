package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.DuplicateIdDetectorTest.computeDocuments;
import static io.sentinelsync.source.mongo.DuplicateIdDetectorTest.listRows;
import static io.sentinelsync.source.mongo.DuplicateIdDetectorTest.selectRows;

import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.mongo.ShardedOplogModel.Commit;
import io.sentinelsync.source.mongo.ShardedOplogModel.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Runs a stream's scan of each {@code _id} from each sentinel event of a {@link ShardedOplogModel}, so a duplicate can precede the
 * scan. The source shards read the chunk at different times, an event outranks the chunk, and no key is read twice.
 */
final class ShardedScanChecker {
    /** {@code touchedCount} scans have reached a checkpoint although an event had inserted or deleted their {@code _id}. */
    record Result(int touchedCount, List<String> violations) {}

    private static final int MAX_READ_DELAY = 150;

    /**
     * The state of one {@code _id} at a sentinel event.
     *
     * @param writes its delivered events since the previous sentinel event
     * @param documents its documents after the commits that have begun, by source shard
     * @param duplicateCount how many of them the snapshot at {@code time} has too
     */
    private record Interval(long time, List<ShardEvent> writes, Map<Integer, Bytes> documents, int duplicateCount) {}

    private final ShardedOplogModel model;
    private final DocumentKey id;
    private final Random random;

    /** The log entries of {@link #id}. */
    private final List<Entry> entries;

    private final List<Interval> intervals = new ArrayList<>();

    /** For each commit, the index of the interval in which it is delivered. */
    private final IdentityHashMap<Commit, Integer> intervalIndexes = new IdentityHashMap<>();

    private final List<String> violations = new ArrayList<>();
    private int touchedCount;

    private ShardedScanChecker(
            ShardedOplogModel model, List<Entry> log, List<ShardEvent> events, DocumentKey id, Random random) {
        this.model = model;
        this.id = id;
        this.random = random;
        entries = log.stream()
                .filter(entry -> entry.commit() != null && readId(entry).equals(id))
                .toList();
        Iterator<ShardEvent> delivered = events.iterator();
        for (Entry entry : log) {
            if (entry.commit() != null) {
                intervalIndexes.putIfAbsent(entry.commit(), intervals.size());
                continue;
            }
            List<ShardEvent> writes = new ArrayList<>();
            for (ShardEvent event = delivered.next(); !event.isSentinelWrite(); event = delivered.next()) {
                if (event.getId().equals(id)) {
                    writes.add(event);
                }
            }
            var documents =
                    computeDocuments(entries, intervalIndexes::containsKey).row(id);
            var snapshot = computeDocuments(entries, commit -> model.commitTimes.get(commit) <= entry.time())
                    .row(id);
            intervals.add(new Interval(
                    entry.time(),
                    writes,
                    documents,
                    Sets.intersection(documents.keySet(), snapshot.keySet()).size()));
        }
    }

    static Result checkScans(ShardedOplogModel model, List<Bytes> rawEvents, long seed) {
        List<Entry> log = model.mergeLogs();
        List<ShardEvent> events = rawEvents.stream().map(ShardEvent::parse).toList();
        List<DocumentKey> ids = log.stream()
                .filter(entry -> entry.commit() != null)
                .map(ShardedScanChecker::readId)
                .distinct()
                .toList();
        var random = new Random(seed);
        int touchedCount = 0;
        List<String> violations = new ArrayList<>();
        for (DocumentKey id : ids) {
            var checker = new ShardedScanChecker(model, log, events, id, random);
            for (int lowIndex = 0; lowIndex < checker.intervals.size(); lowIndex++) {
                checker.checkScan(lowIndex);
            }
            touchedCount += checker.touchedCount;
            violations.addAll(checker.violations);
        }
        return new Result(touchedCount, violations);
    }

    /** Checks each checkpoint from the end of the scan whose low watermark ends the interval {@code lowIndex} until the next scan. */
    private void checkScan(int lowIndex) {
        long[] readTimes = selectReadTimes(lowIndex);
        Collection<Bytes> chunk = computeDocuments(
                        entries.stream()
                                .filter(entry -> entry.time() <= readTimes[entry.shard()])
                                .toList(),
                        commit -> true)
                .row(id)
                .values();
        if (chunk.size() > 1) {
            return;
        }
        long readEndTime = Arrays.stream(readTimes).max().orElseThrow();
        Bytes rows = listRows(chunk).get(0);
        String origin = "the chunk";
        boolean isMerged = false;
        boolean isTouched = false;
        long lookupEndTime = 0;
        for (Interval interval : intervals.subList(lowIndex + 1, intervals.size())) {
            for (ShardEvent write : interval.writes()) {
                boolean isMarked = !Set.of("insert", "update", "replace", "delete")
                        .contains(write.operation().toUtf8());
                if (isMarked || (isMerged && write.isInsert() && rows != null)) {
                    return;
                }
                rows = write.isDelete() ? null : selectRows(write.postImage());
                origin = write.isDelete() ? "a delete" : "a write";
                if (!isMerged && write.changesPlacement()) {
                    isTouched = true;
                    lookupEndTime = Math.max(lookupEndTime, findLookupEndTime(write));
                }
            }
            // The completion barrier is requested after the merge, and so after the lookups of the earlier events.
            if (isMerged && interval.time() > lookupEndTime) {
                touchedCount += isTouched ? 1 : 0;
                isTouched = false;
                if (!listRows(interval.documents().values()).contains(rows)) {
                    violations.add("Wrong rows from %s: %s, lowIndex=%d, time=%d"
                            .formatted(origin, id, lowIndex, interval.time()));
                } else if (interval.duplicateCount() > 1) {
                    violations.add("No stall on a duplicate: %s, lowIndex=%d, time=%d"
                            .formatted(id, lowIndex, interval.time()));
                }
            }
            isMerged |= interval.time() > readEndTime;
        }
    }

    /** Returns a time for each source shard that follows the low watermark and all events that were delivered before it. */
    private long[] selectReadTimes(int lowIndex) {
        long[] readTimes = new long[ShardedOplogModel.SHARD_COUNT];
        Arrays.fill(readTimes, intervals.get(lowIndex).time());
        entries.stream()
                .filter(entry -> intervalIndexes.get(entry.commit()) <= lowIndex)
                .forEach(entry -> readTimes[entry.shard()] = Math.max(readTimes[entry.shard()], entry.time()));
        return Arrays.stream(readTimes)
                .map(time -> time + random.nextInt(MAX_READ_DELAY))
                .toArray();
    }

    /** A snapshot read waits until each prepared transaction that it includes has been logged on the document's source shard. */
    private long findLookupEndTime(ShardEvent write) {
        return entries.stream()
                .filter(entry -> model.commitTimes.get(entry.commit())
                        <= write.readPositionTime().getValue())
                .mapToLong(Entry::time)
                .max()
                .orElse(0);
    }

    private static DocumentKey readId(Entry entry) {
        return DocumentKey.fromBsonValue(
                entry.event().getDocument("documentKey").get("_id"));
    }
}
