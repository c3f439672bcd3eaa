package io.sentinelsync.bench.tablet;

import com.google.common.collect.Maps;
import io.sentinelsync.bench.check.Observation.BucketDelta;
import io.sentinelsync.bench.check.Observation.PartialCheckpointCompleted;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.bench.fleet.BucketName;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.workload.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an SDK keeps per bucket between connections: position and checksum. Rows are not stored; their versions go to the
 * checker at each complete checkpoint. Not thread-safe.
 */
final class BucketPositions {
    /** A bucket's values in a checkpoint line. */
    record Announcement(int checksum, int priority) {}

    /** One bucket of the latest checkpoint. */
    static final class Bucket {
        private final int stream;
        private final long ownerKey;
        /** If this is a resume marker, the name of the bucket whose download it describes. */
        private @Nullable String markedName;

        private boolean isOriginMarker;
        private long afterOpId;
        private int checksum;
        private int expectedChecksum;
        private int priority;
        private boolean isChecksumKnown = true;
        private boolean isReset = true;
        private LongList documentKeys = LongList.of();
        private IntList versions = IntList.of();
        private IntList rowSizes = IntList.of();

        private Bucket(BucketName name) {
            stream = name.stream();
            ownerKey = name.ownerKey();
        }

        int getStream() {
            return stream;
        }

        boolean isResumeMarker() {
            return markedName != null;
        }

        boolean isMarker() {
            return isOriginMarker || isResumeMarker();
        }

        long getOwnerKey() {
            return ownerKey;
        }

        void addRow(long documentKey, int version, int rowSize) {
            if (versions.isEmpty()) {
                documentKeys = new LongArrayList(2);
                versions = new IntArrayList(2);
                rowSizes = new IntArrayList(2);
            }
            documentKeys.add(documentKey);
            versions.add(version);
            rowSizes.add(rowSize);
        }

        void clearRows() {
            takeDelta();
            afterOpId = 0;
            checksum = 0;
            isChecksumKnown = true;
            isReset = true;
        }

        private BucketDelta copyDelta() {
            return new BucketDelta(
                    ownerKey,
                    isReset,
                    new LongArrayList(documentKeys),
                    new IntArrayList(versions),
                    new IntArrayList(rowSizes));
        }

        private BucketDelta takeDelta() {
            var delta = new BucketDelta(ownerKey, isReset, documentKeys, versions, rowSizes);
            isReset = false;
            documentKeys = LongList.of();
            versions = IntList.of();
            rowSizes = IntList.of();
            return delta;
        }
    }

    /** During a download below the resume floor, the server lists an empty bucket with this suffix to the downloaded one's name. */
    private static final Pattern RESUME_MARKER_SUFFIX = Pattern.compile("~[0-9a-f]+$");

    /** The server lists these empty buckets in a checkpoint without operations, without a write checkpoint, or with partial checkpoints. */
    private static final Pattern ORIGIN_MARKER =
            Pattern.compile("[0-9a-f]+#~(empty|unconfirmed-[0-9a-f]{16}|rules-[0-9a-f]+)");

    private final int streamCount;
    private final Map<String, Bucket> buckets = new LinkedHashMap<>();
    private boolean hasCheckpointLine;
    private long checkpointId;
    private long writeCheckpoint;
    private int partialPriority;
    private int stream;

    BucketPositions(int initialStream, int streamCount) {
        this.stream = initialStream;
        this.streamCount = streamCount;
    }

    /** Adds a bucket as if downloaded through {@code afterOpId}. The first checkpoint's checksum is not verified. */
    void adoptBucket(BucketName name, long afterOpId) {
        var bucket = new Bucket(name);
        bucket.afterOpId = afterOpId;
        bucket.isChecksumKnown = false;
        bucket.isReset = false;
        buckets.put(name.toString(), bucket);
    }

    /** Returns the {@code buckets} of a new connection's request. */
    List<Map<String, String>> startConnection() {
        hasCheckpointLine = false;
        return buckets.entrySet().stream()
                .filter(entry -> entry.getValue().afterOpId > 0)
                .map(entry -> Map.of("name", entry.getKey(), "after", Long.toString(entry.getValue().afterOpId)))
                .toList();
    }

    /** Applies a {@code checkpoint} line, for which {@code removedNames} is null, or a {@code checkpoint_diff}. */
    void startCheckpoint(
            long lastOpId,
            long newWriteCheckpoint,
            Map<String, Announcement> announcements,
            @Nullable List<String> removedNames)
            throws ViolationException {
        if (removedNames == null) {
            buckets.keySet().retainAll(announcements.keySet());
            hasCheckpointLine = true;
        } else {
            checkHasCheckpointLine("checkpoint_diff");
            removedNames.forEach(buckets::remove);
        }
        checkpointId = lastOpId;
        writeCheckpoint = newWriteCheckpoint;
        for (Map.Entry<String, Announcement> entry : announcements.entrySet()) {
            Bucket bucket = buckets.get(entry.getKey());
            if (bucket == null && ORIGIN_MARKER.matcher(entry.getKey()).matches()) {
                bucket = new Bucket(new BucketName(entry.getKey(), stream, 0));
                bucket.isOriginMarker = true;
                buckets.put(entry.getKey(), bucket);
            } else if (bucket == null) {
                String baseName = RESUME_MARKER_SUFFIX.matcher(entry.getKey()).replaceFirst("");
                bucket = new Bucket(BucketName.parse(baseName)
                        .filter(name -> name.stream() < streamCount)
                        .orElseThrow(() -> new ViolationException(
                                Invariant.SLICE_ISOLATION,
                                "The generated rules define no bucket named %s.".formatted(entry.getKey()))));
                bucket.markedName = baseName.equals(entry.getKey()) ? null : baseName;
                buckets.put(entry.getKey(), bucket);
            }
            bucket.expectedChecksum = entry.getValue().checksum();
            bucket.priority = entry.getValue().priority();
        }
        for (Bucket bucket : buckets.values()) {
            if (bucket.isResumeMarker() && !buckets.containsKey(bucket.markedName)) {
                throw new ViolationException(
                        Invariant.SLICE_ISOLATION,
                        "checkpointId=%d lists a resume marker without its bucket %s."
                                .formatted(checkpointId, bucket.markedName));
            }
        }
    }

    private void checkHasCheckpointLine(String lineType) throws ViolationException {
        if (!hasCheckpointLine) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "A %s line preceded the connection's first checkpoint line.".formatted(lineType));
        }
    }

    Bucket getBucket(String name) throws ViolationException {
        Bucket bucket = buckets.get(name);
        if (bucket == null) {
            throw new ViolationException(
                    Invariant.SLICE_ISOLATION,
                    "Received data for bucket %s, which checkpointId=%d does not list.".formatted(name, checkpointId));
        }
        return bucket;
    }

    void addOperation(Bucket bucket, long opId, int checksum) throws ViolationException {
        if (opId <= bucket.afterOpId || opId > checkpointId) {
            throw new ViolationException(
                    Invariant.EXACTLY_ONCE_IN_ORDER,
                    "Bucket %s received opId=%d; expected one above after=%d and at most checkpointId=%d."
                            .formatted(Keys.formatOwnerKey(bucket.ownerKey), opId, bucket.afterOpId, checkpointId));
        }
        bucket.afterOpId = opId;
        bucket.checksum += checksum;
    }

    /** Validates the latest checkpoint and returns what each bucket received since the previous complete one. */
    List<BucketDelta> completeCheckpoint() throws ViolationException {
        checkHasCheckpointLine("checkpoint_complete");
        List<BucketDelta> deltas = new ArrayList<>(buckets.size());
        for (Map.Entry<String, Bucket> entry : buckets.entrySet()) {
            Bucket bucket = entry.getValue();
            validateBucket(entry.getKey(), bucket);
            if (bucket.isOriginMarker) {
                checkOriginMarker(entry.getKey());
                continue;
            }
            if (!deltas.isEmpty() && bucket.stream != stream) {
                throw new ViolationException(
                        Invariant.WHOLE_CHECKPOINTS,
                        "checkpointId=%d mixes rule versions: %s.".formatted(checkpointId, buckets.keySet()));
            }
            stream = bucket.stream;
            markValidated(bucket);
            deltas.add(bucket.takeDelta());
        }
        return deltas;
    }

    void setPartialPriority(int priority) {
        partialPriority = priority;
    }

    /** Validates the buckets through the priority of {@link #setPartialPriority}. */
    PartialCheckpointCompleted completePartialCheckpoint(int tablet, long timeMicros) throws ViolationException {
        checkHasCheckpointLine("partial_checkpoint_complete");
        LongList ownerKeys = new LongArrayList(buckets.size());
        List<BucketDelta> deltas = new ArrayList<>();
        int announcedStream = stream;
        for (Map.Entry<String, Bucket> entry : buckets.entrySet()) {
            Bucket bucket = entry.getValue();
            boolean isCompleted = bucket.priority <= partialPriority;
            if (isCompleted) {
                validateBucket(entry.getKey(), bucket);
                markValidated(bucket);
            }
            if (!bucket.isMarker()) {
                announcedStream = bucket.stream;
                ownerKeys.add(bucket.ownerKey);
                if (isCompleted) {
                    deltas.add(bucket.copyDelta());
                }
            }
        }
        return new PartialCheckpointCompleted(tablet, announcedStream, checkpointId, ownerKeys, deltas, timeMicros);
    }

    private void validateBucket(String name, Bucket bucket) throws ViolationException {
        if (bucket.isResumeMarker()) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "checkpointId=%d was completed with the resume marker %s.".formatted(checkpointId, name));
        }
        if (bucket.isChecksumKnown && bucket.checksum != bucket.expectedChecksum) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "Bucket %s has checksum=%d through opId=%d, but checkpointId=%d declares checksum=%d."
                            .formatted(name, bucket.checksum, bucket.afterOpId, checkpointId, bucket.expectedChecksum));
        }
    }

    private void markValidated(Bucket bucket) {
        bucket.checksum = bucket.expectedChecksum;
        bucket.isChecksumKnown = true;
        bucket.afterOpId = bucket.afterOpId > 0 ? checkpointId : 0;
    }

    private void checkOriginMarker(String name) throws ViolationException {
        boolean isObsolete = name.endsWith("empty")
                ? buckets.values().stream().anyMatch(bucket -> !bucket.isOriginMarker && bucket.expectedChecksum != 0)
                : name.contains("unconfirmed") && writeCheckpoint != 0;
        if (isObsolete) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "checkpointId=%d was completed with the obsolete marker %s.".formatted(checkpointId, name));
        }
    }

    List<String> getBucketNames() {
        return List.copyOf(
                Maps.filterValues(buckets, bucket -> !bucket.isOriginMarker).keySet());
    }

    long getCheckpointId() {
        return checkpointId;
    }

    long getWriteCheckpoint() {
        return writeCheckpoint;
    }

    int getStream() {
        return stream;
    }
}
