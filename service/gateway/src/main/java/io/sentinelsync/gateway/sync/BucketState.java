package io.sentinelsync.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.Operation;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's in-memory state of one subscribed bucket: its summary, its most recent operations and, for a lookup
 * bucket, its rows. A {@code find} method returns null if the answer needs an evicted operation.
 *
 * <p>The feed supplies the operations after the log position at which the bucket was subscribed. One storage read at
 * exactly that position supplies the state before them. Operations that arrive before the read returns are therefore
 * neither lost nor counted twice.
 */
final class BucketState {
    /** A line ends with the operation that takes it to this size. */
    private static final int MAX_LINE_BYTES = 128 << 10;

    private static final int MIN_WIDELY_SHARED_SUBSCRIBERS = 32;

    /**
     * The limit of a name in a JSON string, without its stream ID. A client lists all its buckets when it connects, and
     * 10,000 of them must fit into the default request limit of 4 MiB.
     */
    private static final int MAX_CLIENT_NAME_BYTES = 256;

    private static final int RETAINED_CODE_POINTS = 40;
    private static final CharMatcher ESCAPED_CHARACTERS = CharMatcher.anyOf("\"\\");

    private static final Pattern CLIENT_NAME_PREFIX = Pattern.compile("([0-9a-f]{12})#");

    /** A mutable copy of consecutive operations, which follow the one with {@code previousOpId}. */
    private record OperationRange(long previousOpId, List<Operation> operations) {}

    private final StreamView view;
    private final String name;
    private final String clientName;
    private final Set<Session> subscribers = new LinkedHashSet<>(2);
    private @Nullable ReadPoint subscriptionPoint;
    private boolean isLoaded;
    private int checksum;
    private long count;
    /** The ID of the last operation that precedes {@code recentOperations}. */
    private long baseOpId;
    /** A lookup bucket's rows through {@code baseOpId}. */
    private @Nullable LookupRows baseRows;
    /** The last result of {@link #findRows}, through {@code sharedRowsOpId}, so that waiting transfers hold one copy. */
    private @Nullable WeakReference<LookupRows> sharedRows;

    private long sharedRowsOpId;

    private @Nullable ArrayDeque<Operation> recentOperations;
    /**
     * Lines of {@code recentOperations} that do not overlap, by the ID of their last operation. Subscribers at different
     * checkpoints send the same lines, so that each operation is encoded and compressed once.
     */
    private @Nullable NavigableMap<Long, DataLine> sharedLines;

    BucketState(StreamView view, String name) {
        this.view = view;
        this.name = name;
        this.clientName = Buckets.isLookup(name) ? name : view.getStreamId() + "#" + shortenName(name);
    }

    /** Replaces the end of a long name by the hash of all of it. No other name can equal the result, because all end with ']'. */
    private static String shortenName(String name) {
        if (name.getBytes(UTF_8).length + ESCAPED_CHARACTERS.countIn(name) <= MAX_CLIENT_NAME_BYTES) {
            return name;
        }
        return name.substring(0, name.offsetByCodePoints(0, RETAINED_CODE_POINTS))
                + "..."
                + Hashing.sha256().hashUnencodedChars(name);
    }

    /** Returns the generated stream ID with which {@code clientName} starts. Another service's bucket names have none. */
    static Optional<String> findStreamPrefix(String clientName) {
        Matcher matcher = CLIENT_NAME_PREFIX.matcher(clientName);
        return matcher.lookingAt() ? Optional.of(matcher.group(1)) : Optional.empty();
    }

    StreamView getView() {
        return view;
    }

    String getName() {
        return name;
    }

    String getClientName() {
        return clientName;
    }

    Set<Session> getSubscribers() {
        return subscribers;
    }

    /** Returns whether a change of the bucket causes a large fan-out. */
    boolean isWidelyShared() {
        return subscribers.size() >= MIN_WIDELY_SHARED_SUBSCRIBERS;
    }

    boolean isLoaded() {
        return isLoaded;
    }

    boolean isAcknowledged() {
        return subscriptionPoint != null;
    }

    /** Returns whether the bucket still needs the storage read at {@code point}. */
    boolean needsLoad(ReadPoint point) {
        return !isLoaded && point.equals(subscriptionPoint);
    }

    /** Discards all content. The feed delivers every operation after {@code point}. */
    void resetTo(ReadPoint point) {
        subscriptionPoint = point;
        isLoaded = false;
        checksum = 0;
        count = 0;
        baseOpId = 0;
        releaseRows();
        baseRows = Buckets.isLookup(name) ? new LookupRows(false, view.getBucketBudget()) : null;
        sharedRows = null;
        recentOperations = null;
        sharedLines = null;
    }

    void cancelLoad() {
        subscriptionPoint = null;
        releaseRows();
    }

    /** Returns whether this lookup has exceeded a limit, so that its summary does not show every change. */
    boolean hasDroppedRows() {
        return baseRows != null && baseRows.hasDroppedRows();
    }

    /** Returns the reservation of a lookup's rows in the {@link BucketBudget}. */
    long getReservedBucketCount() {
        return baseRows == null ? 0 : baseRows.getReservedBucketCount();
    }

    private void releaseRows() {
        if (baseRows != null) {
            baseRows.releaseMemory();
        }
    }

    void completeLoad(BucketSummary summary, @Nullable LookupRows rows) {
        checksum += summary.checksum();
        count += summary.count();
        baseOpId = Math.max(baseOpId, summary.lastOpId());
        if (baseRows != null) {
            baseRows.mergeOlder(requireNonNull(rows));
        }
        isLoaded = true;
        scheduleSubscribersIfDropped();
    }

    /** The subscribers fail at the next checkpoint and release the bucket, so that a later connection loads it again. */
    private void scheduleSubscribersIfDropped() {
        if (hasDroppedRows()) {
            subscribers.forEach(view::awaitCheckpoint);
        }
    }

    void appendOperation(Operation operation) {
        if (recentOperations == null) {
            recentOperations = new ArrayDeque<>(2);
        }
        recentOperations.add(operation);
        checksum += operation.checksum();
        count++;
    }

    Operation getOldestOperation() {
        return requireNonNull(recentOperations).element();
    }

    /** Leaves the bucket invalid until {@link #resetTo}, unless the caller adds the operation to the base. */
    Operation removeOldestOperation() {
        return requireNonNull(recentOperations).remove();
    }

    void evictOldestOperation() {
        Operation operation = removeOldestOperation();
        baseOpId = operation.opId();
        if (baseRows != null && !baseRows.hasDroppedRows()) {
            baseRows.applyOperation(operation);
            scheduleSubscribersIfDropped();
        }
        if (requireNonNull(recentOperations).isEmpty()) {
            recentOperations = null;
            sharedLines = null;
        } else if (sharedLines != null) {
            sharedLines.remove(baseOpId);
        }
    }

    @Nullable
    BucketSummary findSummary(long checkpointId) {
        if (!isLoaded || checkpointId < baseOpId) {
            return null;
        }
        int publishedChecksum = checksum;
        long publishedCount = count;
        for (Iterator<Operation> iterator = iterateNewestFirst(); iterator.hasNext(); ) {
            Operation operation = iterator.next();
            if (operation.opId() <= checkpointId) {
                return new BucketSummary(publishedChecksum, publishedCount, operation.opId());
            }
            publishedChecksum -= operation.checksum();
            publishedCount--;
        }
        return new BucketSummary(publishedChecksum, publishedCount, baseOpId);
    }

    @Nullable
    LookupRows findRows(long checkpointId) {
        BucketSummary summary = findSummary(checkpointId);
        if (summary == null) {
            return null;
        }
        LookupRows shared = sharedRows == null ? null : sharedRows.get();
        if (shared != null && sharedRowsOpId == summary.lastOpId() && !hasDroppedRows()) {
            return shared;
        }
        var rows = new LookupRows(false);
        rows.mergeOlder(requireNonNull(baseRows));
        if (recentOperations != null) {
            recentOperations.stream()
                    .takeWhile(operation -> operation.opId() <= checkpointId)
                    .forEach(rows::applyOperation);
        }
        sharedRows = new WeakReference<>(rows);
        sharedRowsOpId = summary.lastOpId();
        return rows;
    }

    /**
     * Returns a prefix of the operations above {@code afterOpId} through {@code lastOpId}, which is the ID of one of them.
     * Also returns null if the node lacks the dictionary of a row. The storage read that follows waits for it.
     */
    @Nullable
    DataLine findLine(long afterOpId, long lastOpId) {
        if (!hasOperationsAfter(afterOpId)) {
            return null;
        }
        Map.Entry<Long, DataLine> next = sharedLines == null ? null : sharedLines.higherEntry(afterOpId);
        long throughOpId = lastOpId;
        if (next != null) {
            DataLine shared = next.getValue();
            if (shared.startsAfter(afterOpId) && shared.getLastOpId() <= lastOpId) {
                return shared;
            }
            if (shared.getAfterOpId() <= afterOpId) {
                return createLine(selectRange(afterOpId, Math.min(lastOpId, shared.getLastOpId())), false);
            }
            throughOpId = Math.min(lastOpId, shared.getAfterOpId());
        }
        boolean isShared = subscribers.size() > 1;
        DataLine line = createLine(selectRange(afterOpId, throughOpId), isShared);
        if (line != null && isShared) {
            if (sharedLines == null) {
                sharedLines = new TreeMap<>();
            }
            sharedLines.put(line.getLastOpId(), line);
        }
        return line;
    }

    /** Returns false if memory shows that no operation up to {@code lastOpId} supersedes a PUT above {@code afterOpId}. */
    boolean mayHaveSupersededRows(long afterOpId, long lastOpId) {
        return !hasOperationsAfter(afterOpId)
                || replaceSupersededRows(selectRange(afterOpId, lastOpId).operations());
    }

    /**
     * Like {@link #findLine}, with a MOVE for each superseded PUT. Also returns null unless one line reaches {@code lastOpId}: a client
     * that stored a MOVE without the superseding operation would need a {@link ResumeMarker}, in case a restore undoes that operation.
     */
    @Nullable
    DataLine findCompactedLine(long afterOpId, long lastOpId) {
        if (!hasOperationsAfter(afterOpId)) {
            return null;
        }
        OperationRange range = selectRange(afterOpId, lastOpId);
        replaceSupersededRows(range.operations());
        DataLine line = createLine(range, false);
        return line != null && line.getLastOpId() == lastOpId ? line : null;
    }

    /** Returns whether it has replaced a PUT of {@code operations} by a MOVE. */
    private static boolean replaceSupersededRows(List<Operation> operations) {
        Set<Bytes> laterRowKeys = new HashSet<>();
        boolean isReplaced = false;
        for (int index = operations.size() - 1; index >= 0; index--) {
            Operation operation = operations.get(index);
            if (!laterRowKeys.add(operation.rowKey()) && operation.kind() == Operation.Kind.PUT) {
                operations.set(
                        index,
                        new Operation(
                                operation.bucket(),
                                operation.opId(),
                                Operation.Kind.MOVE,
                                operation.checksum(),
                                Bytes.EMPTY,
                                Bytes.EMPTY));
                isReplaced = true;
            }
        }
        return isReplaced;
    }

    private boolean hasOperationsAfter(long afterOpId) {
        return isLoaded && afterOpId >= baseOpId;
    }

    private OperationRange selectRange(long afterOpId, long throughOpId) {
        List<Operation> operations = new ArrayList<>(2);
        long previousOpId = baseOpId;
        for (Iterator<Operation> iterator = iterateNewestFirst(); iterator.hasNext(); ) {
            Operation operation = iterator.next();
            if (operation.opId() <= afterOpId) {
                previousOpId = operation.opId();
                break;
            }
            if (operation.opId() <= throughOpId) {
                operations.add(operation);
            }
        }
        Collections.reverse(operations);
        return new OperationRange(previousOpId, operations);
    }

    private @Nullable DataLine createLine(OperationRange range, boolean isShared) {
        List<Operation> operations = range.operations();
        int maxBytes = view.allowsPartialCheckpoints() ? PartialCheckpoints.MAX_LINE_BYTES : MAX_LINE_BYTES;
        int count = 0;
        for (long size = 0; count < operations.size() && size < maxBytes; count++) {
            size += operations.get(count).estimatePlainSize();
        }
        List<Operation> included = count == operations.size() ? operations : List.copyOf(operations.subList(0, count));
        return view.getDecompressor().hasDictionaries(included)
                ? new DataLine(clientName, range.previousOpId(), false, included, view.getDecompressor(), isShared)
                : null;
    }

    private Iterator<Operation> iterateNewestFirst() {
        return recentOperations == null ? Collections.emptyIterator() : recentOperations.descendingIterator();
    }
}
