package io.sentinelsync.gateway.sync;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Buckets without rows, in whose names one client stores what its other buckets would not show at its next connect.
 *
 * <ul>
 *   <li>{@code STREAM#~empty} is in a checkpoint whose buckets have no operation. An SDK reports no such bucket, so the
 *       client would look new, and could get a lower checkpoint from another stream (P4).
 *   <li>{@code STREAM#~unconfirmed-NONCE} is in a checkpoint without a write checkpoint. The client gets none until a stream
 *       has committed the cutover request with that nonce or a later one, even after a reconnect with rows (P3).
 *   <li>{@code STREAM#~rules-ID} is in every checkpoint of a rule set with partial checkpoints. It names the rules of the rows
 *       that the client shows. A partial checkpoint of other rules would mix old and new rows (I16), and the client deletes its
 *       old buckets at the announcement, so after a reconnect nothing else shows that a change is incomplete. A client that
 *       reports the ID 0 gets no partial checkpoint before its next whole one.
 * </ul>
 *
 * A marker selects no stream or bucket, so a forged one affects only its sender.
 */
final class OriginMarkers {
    private static final String EMPTY_SUFFIX = "#~empty";
    private static final String UNCONFIRMED_INFIX = "#~unconfirmed-";
    private static final String RULES_INFIX = "#~rules-";
    private static final Pattern NAME_PATTERN = Pattern.compile("[0-9a-f]{12}(?:%s|%s[0-9a-f]{16}|%s[0-9a-f]{1,12})"
            .formatted(EMPTY_SUFFIX, UNCONFIRMED_INFIX, RULES_INFIX));

    /** Stands for the rules of a client that changes them, or that has buckets without a marker. No generated ID equals it. */
    private static final StreamId UNKNOWN_RULES_ID = new StreamId(0);

    /** Bounds a session's memory. The client deletes further markers, because the first checkpoint does not list them. */
    private static final int MAX_REPORTED_COUNT = 8;

    private static final int LOWEST_PRIORITY = 3;

    /** The position of a reported marker is the ID of a checkpoint that its stream has announced to the client. */
    private final Map<StreamId, Long> reportedCheckpointIds;

    /** The markers that the client has once it has read all lines. */
    private List<String> storedNames;

    private long cutoverNonce;

    /** The rules of the rows that the client shows once it has read all lines; null until a new client's first announcement. */
    private @Nullable StreamId appliedRulesId;

    /** Set from the completion of a change of rules until the next announcement, which replaces the marker of the earlier ones. */
    private boolean isRulesMarkerOutdated;

    OriginMarkers(Map<String, Long> positions) {
        storedNames = List.copyOf(positions.entrySet().stream()
                .filter(entry -> entry.getValue() > 0 && isMarker(entry.getKey()))
                .map(Map.Entry::getKey)
                .limit(MAX_REPORTED_COUNT)
                .toList());
        reportedCheckpointIds = Map.copyOf(storedNames.stream()
                .collect(Collectors.toMap(
                        name -> StreamId.parse(name.substring(0, name.indexOf('#'))),
                        name -> positions.getOrDefault(name, 0L),
                        Math::max)));
        List<StreamId> rulesIds = storedNames.stream()
                .filter(name -> name.contains(RULES_INFIX))
                .map(name -> StreamId.parse(name.substring(name.indexOf('-') + 1)))
                .distinct()
                .toList();
        if (rulesIds.size() == 1) {
            appliedRulesId = rulesIds.get(0);
        } else if (!positions.isEmpty()) {
            appliedRulesId = UNKNOWN_RULES_ID;
        }
    }

    /** Returns the highest position that the client reported in a marker of {@code streamId}, or 0. */
    long getReportedCheckpointId(StreamId streamId) {
        return reportedCheckpointIds.getOrDefault(streamId, 0L);
    }

    static boolean isMarker(String bucketName) {
        return !bucketName.endsWith("]") && NAME_PATTERN.matcher(bucketName).matches();
    }

    Optional<Long> findStoredNonce() {
        return storedNames.stream()
                .filter(name -> name.contains(UNCONFIRMED_INFIX))
                .findFirst()
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(name.indexOf('-') + 1)));
    }

    void setCutoverNonce(long nonce) {
        cutoverNonce = nonce;
    }

    /** Returns whether the client shows no row of other rules than those with {@code rulesId}. */
    boolean showsOnlyRules(StreamId rulesId) {
        return appliedRulesId == null || appliedRulesId.equals(rulesId);
    }

    /** Reports that the client gets a whole checkpoint of the rules with {@code rulesId}, or that one changes nothing for it. */
    void recordAppliedRules(StreamId rulesId, StreamView view) {
        if (!rulesId.equals(appliedRulesId)) {
            appliedRulesId = rulesId;
            isRulesMarkerOutdated = view.allowsPartialCheckpoints();
        }
    }

    /** Returns whether a further checkpoint must replace a marker, even if no bucket changes. */
    boolean needsCheckpoint() {
        return isRulesMarkerOutdated;
    }

    /**
     * Passes {@code line} with its markers to {@code output}, and then the operations that make an SDK store the new ones. The
     * caller's data must follow those.
     *
     * @param isEmpty whether no bucket of the checkpoint has an operation
     */
    void announceCheckpoint(
            CheckpointLine line, StreamView view, StreamId rulesId, boolean isEmpty, Consumer<SyncLine> output) {
        if (!rulesId.equals(appliedRulesId)) {
            // The connection can end before or after the client applies the new rules, and a rollback can then bring
            // back the old ones.
            appliedRulesId = appliedRulesId == null ? rulesId : UNKNOWN_RULES_ID;
        }
        isRulesMarkerOutdated = false;
        if (storedNames.isEmpty() && line.hasWriteCheckpoint() && !isEmpty && !view.allowsPartialCheckpoints()) {
            output.accept(line);
            return;
        }
        List<String> previousNames = storedNames;
        List<String> requiredNames = new ArrayList<>(3);
        if (!line.hasWriteCheckpoint()) {
            requiredNames.add(
                    view.getStreamId() + UNCONFIRMED_INFIX + HexFormat.of().toHexDigits(cutoverNonce));
        }
        if (isEmpty) {
            requiredNames.add(view.getStreamId() + EMPTY_SUFFIX);
        }
        if (view.allowsPartialCheckpoints()) {
            requiredNames.add(formatRulesMarker(view));
        }
        storedNames = Stream.concat(
                        requiredNames.stream(),
                        previousNames.stream().filter(name -> !name.contains(UNCONFIRMED_INFIX)))
                .distinct()
                .toList();
        List<String> addedNames = subtractNames(storedNames, previousNames);
        boolean isFull = line.streams() != null;
        List<CheckpointLine.Bucket> buckets = new ArrayList<>(line.buckets());
        for (String name : isFull ? storedNames : addedNames) {
            buckets.add(createAnnouncement(name));
        }
        List<String> removedNames = new ArrayList<>(line.removedBuckets());
        removedNames.addAll(subtractNames(previousNames, storedNames));
        output.accept(new CheckpointLine(
                line.checkpointId(), line.hasWriteCheckpoint(), buckets, removedNames, line.streams()));
        addedNames.forEach(name -> output.accept(createDataLine(name, line.checkpointId(), view)));
    }

    /**
     * Returns the lines of a partial checkpoint. The client has the marker of unknown rules while it applies that checkpoint. If it
     * fails there, it reconnects with the marker and gets a whole checkpoint, instead of failing again at each connect. An SDK applies
     * no removal at a partial checkpoint, so it fails if a value of a unique column has moved to another row.
     */
    List<SyncLine> createPartialLines(SyncLine.PartialComplete partial, boolean hasWriteCheckpoint, StreamView view) {
        List<SyncLine> lines =
                new ArrayList<>(createUnknownRulesLines(partial.checkpointId(), hasWriteCheckpoint, view));
        boolean isMarkerAdded = !lines.isEmpty();
        lines.add(partial);
        if (isMarkerAdded) {
            lines.add(new CheckpointLine(
                    partial.checkpointId(),
                    hasWriteCheckpoint,
                    List.of(),
                    List.of(formatRulesMarker(view, UNKNOWN_RULES_ID)),
                    null));
        }
        return lines;
    }

    /** Returns the lines after which the client gets no partial checkpoint before its next whole one, even if it reconnects. */
    List<SyncLine> withholdPartialCheckpoints(long checkpointId, boolean hasWriteCheckpoint, StreamView view) {
        List<SyncLine> lines = createUnknownRulesLines(checkpointId, hasWriteCheckpoint, view);
        appliedRulesId = UNKNOWN_RULES_ID;
        storedNames = Stream.concat(storedNames.stream(), Stream.of(formatRulesMarker(view)))
                .distinct()
                .toList();
        return lines;
    }

    /** Returns no line if the client has that marker. */
    private List<SyncLine> createUnknownRulesLines(long checkpointId, boolean hasWriteCheckpoint, StreamView view) {
        String name = formatRulesMarker(view, UNKNOWN_RULES_ID);
        return storedNames.contains(name)
                ? List.of()
                : List.of(
                        new CheckpointLine(
                                checkpointId, hasWriteCheckpoint, List.of(createAnnouncement(name)), List.of(), null),
                        createDataLine(name, checkpointId, view));
    }

    private static CheckpointLine.Bucket createAnnouncement(String name) {
        return new CheckpointLine.Bucket(name, 0, 1, LOWEST_PRIORITY, List.of());
    }

    private static DataLine createDataLine(String name, long checkpointId, StreamView view) {
        var move = new Operation(name, checkpointId, Operation.Kind.MOVE, 0, Bytes.EMPTY, Bytes.EMPTY);
        return new DataLine(name, 0, false, List.of(move), view.getDecompressor(), false);
    }

    /**
     * Returns the markers of earlier empty checkpoints and rules, which the caller must remove before it completes the announced one.
     * They stay listed until then, so that the client has a bucket wherever the connection ends.
     */
    List<String> removeObsoleteMarkers(StreamView view, boolean isEmpty) {
        if (storedNames.isEmpty()) {
            return List.of();
        }
        List<String> obsoleteNames = storedNames.stream()
                .filter(name -> name.contains(RULES_INFIX)
                        ? !(view.allowsPartialCheckpoints() && name.equals(formatRulesMarker(view)))
                        : name.endsWith(EMPTY_SUFFIX) && !(isEmpty && name.equals(view.getStreamId() + EMPTY_SUFFIX)))
                .toList();
        storedNames = subtractNames(storedNames, obsoleteNames);
        return obsoleteNames;
    }

    private String formatRulesMarker(StreamView view) {
        return formatRulesMarker(view, appliedRulesId);
    }

    private static String formatRulesMarker(StreamView view, @Nullable StreamId rulesId) {
        return view.getStreamId() + RULES_INFIX + rulesId;
    }

    private static List<String> subtractNames(List<String> names, List<String> excludedNames) {
        return names.stream().filter(name -> !excludedNames.contains(name)).toList();
    }
}
