package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change stream of a sharded MongoDB through a {@link TransactionAssembler}, and follows changes of its source shards.
 * Not thread-safe.
 *
 * <p>After {@code removeShard}, MongoDB 7.0 accepts an earlier token and omits that source shard's events. <b>Invariant:</b> a cursor
 * resumes only if the source shards have not changed since before its token's event. Only a cursor that stays open crosses a change,
 * and it delivers a bump only if its {@link TopologyTracker} has accepted the source shards of that bump's round.
 */
final class ShardedEventReader implements RawEventReader {
    /**
     * Mongos learns that a source shard has nothing before an event only from that source shard's empty reply, which takes this
     * long. See journal/source/sharded-mongodb.md.
     */
    static final Duration AWAIT_TIME = Duration.ofMillis(5);

    /** Exceeds the usual lookup, whose events a further getMore would delay. */
    private static final Duration LOOKUP_WAIT = Duration.ofMillis(20);

    private static final long MAX_MEMORY_BYTES = 8 << 20;
    private static final long MAX_INDEX_BYTES = 64 << 20;

    /** An open cursor still waits for a removed source shard, which no round reaches and which writes a no-op every 10 to 20 s. */
    private static final long MAX_REMOVAL_WAIT_NANOS = SECONDS.toNanos(60);

    /** A consumer resumes at the token of its second-to-last sentinel event. */
    private static final int RESUME_SENTINEL_COUNT = 2;

    private final RawEventReader reader;
    private final Supplier<SourceShardList> listReader;
    private final LookupQueue lookups;
    private final BooleanSupplier isRouterSilent;
    private final ImportedCollections imports;
    private final ShardedSourceHost host;
    private final long fetchNanos;
    private final EventBuffer buffer;

    private TransactionAssembler assembler;

    private @Nullable TopologyTracker tracker;
    private long topologyAtOpen;

    /** The topology of the last token that was delivered, and the number of consecutive tokens that had it. */
    private long deliveredTopology;

    private int deliveredCount;
    private long advancedAtNanos = System.nanoTime();
    private boolean hasAdvanced;

    /**
     * Takes ownership of {@code reader} and {@code lookups}.
     *
     * @param listReader reads the current source shards
     * @param fetchTime how long {@link #readBatch} waits for an event
     */
    ShardedEventReader(
            RawEventReader reader,
            Supplier<SourceShardList> listReader,
            LookupQueue lookups,
            BooleanSupplier isRouterSilent,
            ImportedCollections imports,
            ShardedSourceHost host,
            Duration fetchTime) {
        this.reader = reader;
        this.lookups = lookups;
        this.isRouterSilent = isRouterSilent;
        this.imports = imports;
        this.listReader = listReader;
        this.host = host;
        fetchNanos = fetchTime.toNanos();
        buffer = new EventBuffer(host.getBufferDirectory(), MAX_MEMORY_BYTES);
        assembler = new TransactionAssembler(null, buffer, MAX_INDEX_BYTES);
    }

    /** Reads the source shards afterwards, so that a removal during the {@code aggregate} is noticed. */
    @Override
    public void openCursor(String database, BsonDocument aggregate) {
        BsonDocument command = aggregate.clone();
        BsonDocument options = command.getArray("pipeline").get(0).asDocument().getDocument("$changeStream");
        ShardedToken start = options.get("resumeAfter") instanceof BsonDocument token
                ? ShardedToken.parse(new ResumeToken(RawBson.encodeDocument(token)))
                : null;
        if (start != null) {
            options.put("resumeAfter", RawBson.wrapDocument(start.serverToken()));
            assembler = new TransactionAssembler(start, buffer, MAX_INDEX_BYTES);
        }
        reader.openCursor(database, command);
        SourceShardList list = listReader.get();
        tracker = new TopologyTracker(list);
        topologyAtOpen = list.computeHash();
        if (start != null && start.topologyHash() != topologyAtOpen) {
            throw new SourceException(
                    SourceError.RESUME_TOKEN_EXPIRED,
                    "A source shard was added or removed after the stream's position. A cursor that resumes there would omit the"
                            + " writes of a removed one.",
                    "add and remove source shards while the service runs, and keep a removed one running for a minute.");
        }
    }

    @Override
    public List<Bytes> readBatch(long targetBytes) {
        checkTopology();
        long startNanos = System.nanoTime();
        hasAdvanced = false;
        List<Bytes> events;
        do {
            Duration lookupWait = LOOKUP_WAIT;
            if (lookups.needsEvents()) {
                lookupWait = lookups.isLookupRunning() ? Duration.ZERO : LOOKUP_WAIT;
                lookups.addEvents(readEvents(targetBytes));
            }
            events = lookups.takeEvents(targetBytes, lookupWait);
        } while (events.isEmpty() && System.nanoTime() - startNanos < fetchNanos);
        // The next cursor would repeat a slow lookup.
        hasAdvanced |= !events.isEmpty() || (lookups.isLookupRunning() && !isRouterSilent.getAsBoolean());
        if (hasAdvanced) {
            advancedAtNanos = System.nanoTime();
        } else {
            // The caller would close a silent cursor, and the next one could not resume.
            hasAdvanced = System.nanoTime() - advancedAtNanos < MAX_REMOVAL_WAIT_NANOS
                    && findTopology().orElse(topologyAtOpen) != topologyAtOpen;
        }
        List<Bytes> delivered = new ArrayList<>(events.size());
        events.forEach(event -> deliverEvent(event, delivered));
        return delivered;
    }

    @Override
    public boolean hasAdvanced() {
        return hasAdvanced;
    }

    @Override
    public boolean isLagging() {
        return reader.isLagging();
    }

    @Override
    public void close() {
        try (buffer;
                lookups) {
            reader.close();
        }
    }

    private List<Bytes> readEvents(long targetBytes) {
        List<Bytes> events = assembler.takeEvents(targetBytes);
        if (!events.isEmpty()) {
            return events;
        }
        if (assembler.addEvents(reader.readBatch(targetBytes)) && assembler.needsBump()) {
            host.requestBump();
        }
        hasAdvanced |= reader.hasAdvanced();
        return assembler.takeEvents(targetBytes);
    }

    /** Fails once the caller can resume after a change, because the next cursor does not wait for a removed source shard. */
    private void checkTopology() {
        if (deliveredCount >= RESUME_SENTINEL_COUNT
                && deliveredTopology != topologyAtOpen
                && findTopology().equals(OptionalLong.of(deliveredTopology))) {
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    "A source shard was added or removed, so the change cursor is reopened.");
        }
    }

    /** A failure of this read is no reason to give up the cursor. */
    private OptionalLong findTopology() {
        SourceShardList list;
        try {
            list = listReader.get();
        } catch (SourceException e) {
            return OptionalLong.empty();
        }
        requireNonNull(tracker).addList(list);
        return OptionalLong.of(list.computeHash());
    }

    /** A list that no read has shown can have had a source shard that the cursor does not read. */
    private void checkRound(ShardRoundRecord round, TopologyTracker lists) {
        if (!lists.hasTopology(round.topologyHash())) {
            lists.addList(listReader.get());
            if (!lists.hasTopology(round.topologyHash())) {
                throw new SourceException(
                        SourceError.RESUME_TOKEN_EXPIRED,
                        "The source shards changed again before the change cursor had reached their previous change.");
            }
        }
    }

    /** The first bump whose round had a new source shard follows a discontinuity for each collection that it has brought. */
    private void deliverEvent(Bytes raw, List<Bytes> delivered) {
        ShardEvent event = ShardEvent.parse(raw);
        if (event.isSentinelWrite()) {
            Bytes sentinel = event.postImage();
            ShardRoundRecord round = sentinel == null ? null : ShardRoundRecord.parse(RawBson.wrapDocument(sentinel));
            if (round != null) {
                TopologyTracker lists = requireNonNull(tracker);
                checkRound(round, lists);
                imports.listCollections(lists.takeAddedShards(round.topologyHash()))
                        .forEach(name -> delivered.add(event.createImportEvent(name)));
            }
            long topology = ShardedToken.parse(new ResumeToken(event.token())).topologyHash();
            deliveredCount = topology == deliveredTopology ? Math.min(deliveredCount + 1, RESUME_SENTINEL_COUNT) : 1;
            deliveredTopology = topology;
        }
        delivered.add(raw);
    }
}
