package io.sentinelsync.gateway.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The client protocol's state machine. It fails on any line that an SDK would reject or silently mishandle. */
public final class ModelSyncClient {
    private static final class StoredBucket {
        final Map<String, String> rows = new HashMap<>();
        int checksum;
        long afterOpId;
    }

    private static final Pattern ORIGIN_MARKER =
            Pattern.compile("[0-9a-f]+#~(empty|unconfirmed-[0-9a-f]{16}|rules-[0-9a-f]+)");

    private final Map<String, StoredBucket> storedBuckets = new TreeMap<>();
    private final Map<String, Integer> announcedChecksums = new TreeMap<>();
    private final Map<String, Integer> announcedPriorities = new HashMap<>();
    private boolean hasAnnouncement;
    private long announcedCheckpointId;
    private long checkpointId;
    private long writeCheckpointId;
    /** True on a connection that reported only markers or an "unconfirmed" one, until its first write checkpoint. */
    private boolean mayLackWriteCheckpoint = true;

    private Map<String, String> rows = Map.of();
    private Map<String, String> partialRows = Map.of();
    private Set<String> streamPrefixes = Set.of();
    private int operationCount;

    public long getCheckpointId() {
        return checkpointId;
    }

    /** Returns the last completed checkpoint that had a write checkpoint. */
    public long getWriteCheckpointId() {
        return writeCheckpointId;
    }

    /** Returns the content by "table/id" at the last completed checkpoint. */
    public Map<String, String> getRows() {
        return rows;
    }

    /** Returns the content by "table/id" of the buckets of the last partial checkpoint. */
    public Map<String, String> getPartialRows() {
        return partialRows;
    }

    public long getAnnouncedCheckpointId() {
        return announcedCheckpointId;
    }

    /** Returns the stream of the announced buckets that have rows. */
    public StreamId getAnnouncedStreamId() {
        return StreamId.parse(Iterables.getOnlyElement(announcedChecksums.keySet().stream()
                .filter(name -> !isOriginMarker(name))
                .map(name -> name.substring(0, name.indexOf('#')))
                .collect(Collectors.toSet())));
    }

    public StreamId getStreamId() {
        return StreamId.parse(Iterables.getOnlyElement(streamPrefixes));
    }

    public Set<String> getStoredBucketNames() {
        return Set.copyOf(storedBuckets.keySet());
    }

    /** Returns the number of downloaded operations, without those of origin markers. */
    public int getOperationCount() {
        return operationCount;
    }

    /** Adds a bucket that the client downloaded from another service. */
    public void addForeignBucket(String name) {
        addForeignBucket(name, 0);
    }

    public void addForeignBucket(String name, long afterOpId) {
        var bucket = new StoredBucket();
        bucket.afterOpId = afterOpId;
        storedBuckets.put(name, bucket);
    }

    /** Deletes the buckets whose checksums differ from the announced ones, and returns whether there were any. */
    public boolean deleteInvalidBuckets() {
        return storedBuckets
                .entrySet()
                .removeIf(bucket -> bucket.getValue().checksum != announcedChecksums.get(bucket.getKey()));
    }

    /** Starts a connection and returns its request body. */
    public String createRequest() {
        hasAnnouncement = false;
        mayLackWriteCheckpoint =
                storedBuckets.keySet().stream().allMatch(ModelSyncClient::isOriginMarker) || hasUnconfirmedMarker();
        return Json.encode(Map.of(
                        "client_id",
                        "client-1",
                        "raw_data",
                        true,
                        "buckets",
                        storedBuckets.entrySet().stream()
                                .map(bucket -> Map.of(
                                        "name", bucket.getKey(), "after", Long.toString(bucket.getValue().afterOpId)))
                                .toList()))
                .toUtf8();
    }

    /** Applies one line and returns whether it completed a checkpoint. */
    public boolean receiveLine(JsonNode line) {
        assertThat(line.size()).as("top-level keys").isEqualTo(1);
        JsonNode value = line.elements().next();
        switch (line.fieldNames().next()) {
            case "checkpoint" -> {
                hasAnnouncement = true;
                announcedChecksums.clear();
                applyAnnouncement(value, value.required("buckets"));
            }
            case "checkpoint_diff" -> {
                value.required("removed_buckets")
                        .forEach(name -> assertThat(announcedChecksums.remove(name.asText()))
                                .isNotNull());
                applyAnnouncement(value, value.required("updated_buckets"));
            }
            case "data" -> {
                String name = value.required("bucket").asText();
                assertThat(announcedChecksums).containsKey(name);
                StoredBucket bucket = storedBuckets.computeIfAbsent(name, ignored -> new StoredBucket());
                for (JsonNode operation : value.required("data")) {
                    applyOperation(bucket, operation);
                    if (isOriginMarker(name)) {
                        assertThat(operation.required("op").asText()).isEqualTo("MOVE");
                    } else {
                        operationCount++;
                    }
                }
            }
            case "checkpoint_complete" -> completeCheckpoint();
            case "partial_checkpoint_complete" ->
                completePartialCheckpoint(value.required("priority").intValue());
            default -> assertThat(line.required("token_expires_in").isInt()).isTrue();
        }
        return line.has("checkpoint_complete");
    }

    private void applyAnnouncement(JsonNode checkpoint, JsonNode buckets) {
        assertThat(hasAnnouncement)
                .as("a full checkpoint precedes every difference")
                .isTrue();
        long id = Long.parseLong(checkpoint.required("last_op_id").textValue());
        assertThat(id).as("checkpoint ID (I7)").isGreaterThanOrEqualTo(announcedCheckpointId);
        mayLackWriteCheckpoint &= !checkpoint.has("write_checkpoint");
        if (!mayLackWriteCheckpoint) {
            assertThat(checkpoint.required("write_checkpoint").textValue()).isEqualTo(Long.toString(id));
        }
        announcedCheckpointId = id;
        buckets.forEach(bucket -> announcedChecksums.put(
                bucket.required("bucket").asText(), bucket.required("checksum").intValue()));
        buckets.forEach(bucket -> announcedPriorities.put(
                bucket.required("bucket").asText(), bucket.required("priority").intValue()));
        storedBuckets.keySet().retainAll(announcedChecksums.keySet());
    }

    private void applyOperation(StoredBucket bucket, JsonNode operation) {
        long opId = Long.parseLong(operation.required("op_id").textValue());
        String key = operation.path("object_type").asText() + "/"
                + operation.path("object_id").asText();
        switch (Operation.Kind.valueOf(operation.required("op").asText())) {
            case PUT ->
                bucket.rows.put(
                        key,
                        Json.decode(Bytes.fromUtf8(operation.required("data").textValue()), JsonNode.class)
                                .required("content")
                                .asText());
            case REMOVE -> bucket.rows.remove(key);
            case MOVE -> {}
            case CLEAR -> {
                bucket.rows.clear();
                bucket.checksum = 0;
                bucket.afterOpId = 0;
            }
        }
        assertThat(opId).as("operation ID").isGreaterThan(bucket.afterOpId).isLessThanOrEqualTo(announcedCheckpointId);
        bucket.afterOpId = opId;
        bucket.checksum += operation.required("checksum").intValue();
    }

    private static boolean isOriginMarker(String bucketName) {
        return ORIGIN_MARKER.matcher(bucketName).matches();
    }

    private boolean hasUnconfirmedMarker() {
        return storedBuckets.keySet().stream().anyMatch(name -> isOriginMarker(name) && name.contains("#~unconfirmed"));
    }

    private void completePartialCheckpoint(int priority) {
        assertThat(priority).as("priority 0 is applied over unconfirmed edits").isPositive();
        partialRows = new TreeMap<>();
        announcedChecksums.forEach((name, expectedChecksum) -> {
            if (announcedPriorities.get(name) <= priority) {
                StoredBucket bucket = storedBuckets.getOrDefault(name, new StoredBucket());
                assertThat(bucket.checksum).as("checksum of %s", name).isEqualTo(expectedChecksum);
                bucket.afterOpId = announcedCheckpointId;
                partialRows.putAll(bucket.rows);
            }
        });
    }

    private void completeCheckpoint() {
        announcedChecksums.forEach(
                (name, expected) -> assertThat(storedBuckets.getOrDefault(name, new StoredBucket()).checksum)
                        .as("checksum of %s", name)
                        .isEqualTo(expected));
        streamPrefixes = announcedChecksums.keySet().stream()
                .map(name -> name.substring(0, name.indexOf('#')))
                .collect(Collectors.toSet());
        assertThat(streamPrefixes).as("streams in one checkpoint").hasSizeLessThan(2);
        checkpointId = announcedCheckpointId;
        if (!mayLackWriteCheckpoint) {
            assertThat(hasUnconfirmedMarker())
                    .as("an unconfirmed marker in a write checkpoint")
                    .isFalse();
            writeCheckpointId = checkpointId;
        }
        rows = new TreeMap<>();
        for (StoredBucket bucket : storedBuckets.values()) {
            bucket.afterOpId = checkpointId;
            rows.putAll(bucket.rows);
        }
    }
}
