package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.mongo.RecentInserts.IntervalStart;
import io.sentinelsync.source.mongo.ShardRoundRecord.CommitListing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Reorders the events of a sharded source so that no sentinel event falls inside a transaction. Each source shard logs its part of
 * a transaction at its own time, so mongos delivers other events between the parts. It reads no clock. Not thread-safe.
 *
 * <p>An <em>interval</em> is the events before one sentinel event and after the previous one. A transaction belongs to the interval
 * of its first event, and its later events move to that interval's end. Their documents stay locked until their part is logged, so
 * they overtake no write of the same document. From its first selected write of a transaction on, an interval is held until {@link CommitListing}s show that its transactions have ended.
 *
 * <p><b>Invariants:</b>
 *
 * <ol>
 *   <li>All events of a transaction are delivered between the same two sentinel events.
 *   <li>All cursors deliver the same events between two sentinel events (A4), wherever they have opened. A cursor delivers nothing
 *       while it may have missed the first event of a transaction that has further ones. That event does not depend on the cursor's filter,
 *       because every cursor receives the {@linkplain ShardEvent#UNSELECTED other writes} of transactions too, from all databases.
 *   <li>If a delete is delivered after a later insert of its {@code _id}, and that document still exists, one of the two is {@linkplain
 *       ShardEvent#isReordered marked}. {@link RecentInserts} finds those that mongos reverses, and this class those that it reverses.
 *   <li>A sentinel event keeps its stamps only if a round preceded its bump.
 * </ol>
 */
final class TransactionAssembler {
    /** Estimates of the memory that is needed besides the events. */
    private static final int INTERVAL_BYTES = 1024;

    private static final int TRANSACTION_BYTES = 96;
    private static final int DELETED_ID_BYTES = 16;

    /** The inserts of two or three intervals are kept at a time, and only an interval without bumps reaches its limit. */
    private static final int INSERT_BUDGET_DIVISOR = 4;

    /** The hash of no list of source shards, so a cursor cannot resume at a token that has it. */
    private static final long UNKNOWN_TOPOLOGY = 0;

    private final class Interval {
        /** The position of the previous sentinel event, or null if the cursor has opened within this interval. */
        final @Nullable ShardedToken start;

        final long index;
        final EventBuffer.EventQueue events = buffer.createQueue();

        /** Holds the sentinel event once it has arrived. */
        final EventBuffer.EventQueue sentinel = buffer.createQueue();

        /** The transactions that can have further events. */
        final Set<Long> openTransactionIds = new HashSet<>();

        final ImmutableLongArray.Builder deleteHashes = ImmutableLongArray.builder(0);

        /** The hashes of the {@code _id} values that are deleted here, if an earlier interval can still receive events. */
        final LongSet deletedIdHashes = new LongOpenHashSet(0);

        /** Where a cursor must resume to know the {@link RecentInserts} after the sentinel event, once that has arrived. */
        @Nullable
        IntervalStart insertsStart;

        /** The position of the sentinel event, once it has arrived. */
        @Nullable
        ShardedToken end;

        /** The cluster time of the sentinel event, once it has arrived. */
        @Nullable
        BsonTimestamp endTime;

        long nonce;

        /** The number of leading {@link #events} that precede every selected write of a transaction, so nothing can change them. */
        long settledEventCount;

        boolean hasTransactionWrite;

        /** The interval in which the last event of one of this interval's transactions has arrived. */
        long lastEventIndex;

        /** Is set when the interval's first event is delivered after its end. */
        @Nullable
        ShardKeyChanges keyChanges;

        long indexBytes = INTERVAL_BYTES;

        Interval(@Nullable ShardedToken start, long index) {
            this.start = start;
            this.index = index;
        }
    }

    /** A delivered interval whose transactions had events until the interval with {@code lastEventIndex}. */
    private record Span(IntervalStart start, long lastEventIndex) {}

    private final EventBuffer buffer;
    private final long maxIndexBytes;
    private final RecentInserts inserts;

    /** The last one has no sentinel event yet. */
    private final Deque<Interval> intervals = new ArrayDeque<>();

    private final Map<Long, Interval> intervalsByTransactionId = new HashMap<>();
    private final Queue<Span> spans = new ArrayDeque<>();

    /** The intervals before this one are omitted. */
    private long firstDeliveredIndex;

    /** Whether the cursor has opened at the present, and so must deliver the sentinel event before that interval. */
    private final boolean deliversStart;

    /** The transactions that may have begun before the cursor opened and have further events; null stands for all. */
    private @Nullable Set<Long> unseenTransactionIds;

    private long indexBytes = INTERVAL_BYTES;
    private long topologyHash;
    private @Nullable Bytes finalEvent;

    /** @param start where the server's cursor resumes, or null if it opens at the present */
    TransactionAssembler(@Nullable ShardedToken start, EventBuffer buffer, long maxIndexBytes) {
        this.buffer = buffer;
        this.maxIndexBytes = maxIndexBytes;
        deliversStart = start == null;
        firstDeliveredIndex = start == null ? Long.MAX_VALUE : start.skippedSentinelCount();
        topologyHash = start == null ? UNKNOWN_TOPOLOGY : start.topologyHash();
        intervals.add(new Interval(start, 0));
        inserts = new RecentInserts(new IntervalStart(start, 0), maxIndexBytes / INSERT_BUDGET_DIVISOR);
    }

    static SourceException createOverflowError(String limit) {
        return new SourceException(
                SourceError.CHANGE_STREAM_INTERRUPTED,
                "The events that wait for the end of a transaction of the sharded source exceed %s.".formatted(limit));
    }

    /** Returns whether {@code rawEvents} include a sentinel event. */
    boolean addEvents(List<Bytes> rawEvents) {
        buffer.limitMemory();
        boolean hasSentinel = false;
        for (Bytes raw : rawEvents) {
            ShardEvent event = ShardEvent.parse(raw);
            if (event.endsCursor()) {
                // No listing may follow, and the re-snapshot covers the held events.
                finalEvent = raw;
                break;
            } else if (event.isSentinelWrite()) {
                addSentinel(event);
                hasSentinel = true;
            } else {
                addChange(event);
            }
        }
        if (indexBytes + inserts.estimateBytes() > maxIndexBytes) {
            throw createOverflowError("maxIndexBytes=" + maxIndexBytes);
        }
        return hasSentinel;
    }

    /** Returns whether a sentinel event that has arrived can be delivered only after a further bump. */
    boolean needsBump() {
        return (firstDeliveredIndex == Long.MAX_VALUE && intervals.size() > 1)
                || intervals.stream()
                        .anyMatch(interval -> interval.end != null && !interval.openTransactionIds.isEmpty());
    }

    /** Returns the next events until they reach {@code targetBytes}. Each sentinel event has a {@link ShardedToken}. */
    List<Bytes> takeEvents(long targetBytes) {
        List<Bytes> taken = new ArrayList<>();
        long takenBytes = 0;
        while (takenBytes < targetBytes) {
            Bytes event = takeEvent();
            if (event == null) {
                break;
            }
            taken.add(event);
            takenBytes += event.length();
        }
        return taken;
    }

    private void addChange(ShardEvent event) {
        Interval current = intervals.getLast();
        Interval owner = current;
        if (event.transactionId() != ShardEvent.NO_TRANSACTION) {
            owner = intervalsByTransactionId.computeIfAbsent(event.transactionId(), id -> current);
            owner.lastEventIndex = current.index;
            long addedBytes = owner.openTransactionIds.add(event.transactionId()) ? TRANSACTION_BYTES : 0;
            if (event.isDelete()) {
                owner.deleteHashes.add(ShardKeyChanges.computeHash(event));
                addedBytes += 2 * Long.BYTES;
            }
            owner.indexBytes += addedBytes;
            indexBytes += addedBytes;
        }
        if (event.isUnselected()) {
            return;
        }
        Bytes checked = event.documentKey() == null ? event.raw() : checkOrder(event, owner);
        // An omitted interval needs no events. Whether the last interval is omitted is known before its first event.
        if (owner.index >= firstDeliveredIndex) {
            owner.hasTransactionWrite |= event.transactionId() != ShardEvent.NO_TRANSACTION;
            owner.settledEventCount += owner.hasTransactionWrite ? 0 : 1;
            owner.events.addEvent(owner.endTime == null ? checked : ShardEvent.addPositionTime(checked, owner.endTime));
        }
    }

    /** Returns a document write that joins {@code owner}, marked if it may change the order of a delete and an insert. */
    private Bytes checkOrder(ShardEvent event, Interval owner) {
        if (event.isDelete()
                && owner.index > intervals.getFirst().index
                && owner.deletedIdHashes.add(event.computeIdHash())) {
            owner.indexBytes += DELETED_ID_BYTES;
            indexBytes += DELETED_ID_BYTES;
        }
        if (inserts.observeWrite(event)) {
            return event.replaceOperation(ShardEvent.REORDERED_DELETE);
        }
        if (event.isInsert() && owner.index < intervals.getLast().index) {
            long idHash = event.computeIdHash();
            if (intervals.stream()
                    .anyMatch(later -> later.index > owner.index && later.deletedIdHashes.contains(idHash))) {
                return event.replaceOperation(ShardEvent.REORDERED_INSERT);
            }
        }
        return event.raw();
    }

    private void addSentinel(ShardEvent event) {
        Interval current = intervals.getLast();
        Bytes image = event.postImage();
        BsonDocument document = image == null ? new BsonDocument() : RawBson.wrapDocument(image);
        ShardRoundRecord round = ShardRoundRecord.parse(document);
        if (round != null) {
            topologyHash = round.topologyHash();
            if (round.listing() != null) {
                applyListing(round.listing());
            }
        }
        current.nonce = ShardRoundRecord.readNonce(document);
        current.endTime = event.readClusterTime();
        current.end = new ShardedToken(Bytes.wrap(event.token().toArray()), topologyHash, 0);
        inserts.observeSentinel(
                current.nonce,
                round == null ? null : round.listing(),
                new IntervalStart(current.end, current.index + 1));
        current.insertsStart = inserts.findOldestStart();
        // A copy keeps the reply's other events out of the memory.
        current.sentinel.addEvent(
                round == null && image != null
                        ? removeStamps(event, image)
                        : Bytes.wrap(event.raw().toArray()));
        intervals.add(new Interval(current.end, current.index + 1));
        indexBytes += INTERVAL_BYTES;
    }

    private static Bytes removeStamps(ShardEvent event, Bytes image) {
        var emptyLists = new BsonDocument();
        SentinelStore.STAMP_FIELDS.stream()
                .filter(RawBson.wrapDocument(image)::isArray)
                .forEach(name -> emptyLists.append(name, new BsonArray()));
        return RawBson.replaceFields(
                event.raw(),
                new BsonDocument("fullDocument", RawBson.wrapDocument(RawBson.replaceFields(image, emptyLists))));
    }

    private void applyListing(CommitListing listing) {
        Optional<Interval> followed = intervals.stream()
                .filter(interval -> interval.end != null && interval.nonce == listing.followedNonce())
                .findFirst();
        if (followed.isEmpty()) {
            return;
        }
        for (Interval interval : intervals) {
            if (interval.index > followed.get().index) {
                break;
            }
            for (Long id : List.copyOf(Sets.difference(interval.openTransactionIds, listing.transactionIds()))) {
                interval.openTransactionIds.remove(id);
                intervalsByTransactionId.remove(id);
            }
        }
        if (firstDeliveredIndex == Long.MAX_VALUE) {
            unseenTransactionIds = listing.retainListed(unseenTransactionIds);
            if (unseenTransactionIds.isEmpty()) {
                firstDeliveredIndex = intervals.getLast().index + 1;
            }
        }
    }

    private @Nullable Bytes takeEvent() {
        while (firstDeliveredIndex != Long.MAX_VALUE) {
            Interval first = intervals.getFirst();
            if (first.settledEventCount > 0) {
                first.settledEventCount--;
                return first.events.pollEvent();
            }
            if (first.end == null || !first.openTransactionIds.isEmpty()) {
                break;
            }
            Bytes event = takeFromEndedInterval(first);
            if (event != null) {
                return event;
            }
        }
        Bytes event = finalEvent;
        finalEvent = null;
        return event;
    }

    /** Returns null for an omitted event. */
    private @Nullable Bytes takeFromEndedInterval(Interval interval) {
        if (interval.keyChanges == null) {
            interval.keyChanges = new ShardKeyChanges(
                    interval.events, interval.deleteHashes.build().toArray(), maxIndexBytes);
        }
        Bytes event = interval.events.pollEvent();
        if (event != null) {
            return interval.keyChanges.rewriteEvent(event);
        }
        intervals.removeFirst();
        indexBytes -= interval.indexBytes;
        Bytes sentinel = requireNonNull(interval.sentinel.pollEvent());
        spans.add(new Span(new IntervalStart(interval.start, interval.index), interval.lastEventIndex));
        while (!spans.isEmpty() && spans.element().lastEventIndex() <= interval.index) {
            spans.remove();
        }
        if (interval.index + (deliversStart ? 1 : 0) < firstDeliveredIndex) {
            return null;
        }
        return RawBson.replaceFields(
                sentinel, new BsonDocument("_id", createToken(interval).toBsonDocument()));
    }

    /**
     * The token precedes the first event of every transaction that has an event after the sentinel event of {@code interval}, and every
     * insert that a delete after that event can precede.
     */
    private ShardedToken createToken(Interval interval) {
        IntervalStart oldest = requireNonNull(interval.insertsStart);
        Span span = spans.peek();
        if (span != null && span.start().index() < oldest.index()) {
            oldest = span.start();
        }
        ShardedToken start = requireNonNull(oldest.token());
        return new ShardedToken(start.serverToken(), start.topologyHash(), interval.index + 1 - oldest.index());
    }
}
