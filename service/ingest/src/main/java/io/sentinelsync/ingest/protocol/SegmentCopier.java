package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.SpoolMethods.BlockRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.CounterRange;
import io.sentinelsync.ingest.protocol.SpoolMethods.Offer;
import io.sentinelsync.ingest.protocol.SpoolMethods.OfferRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.SegmentSummary;
import io.sentinelsync.ingest.spool.HeldEvents;
import io.sentinelsync.ingest.spool.Segment;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.source.CollectionFilter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from peers the segments that hold counters or collections which the spool lacks, and offers its own in return. So a spool
 * without a cursor follows a reader, and a reader fills the gaps of its outages and of damaged files. Thread-safe, but only
 * one round of copying may run at a time.
 */
final class SegmentCopier {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCopier.class);

    /** A round is short, so that a long backlog does not keep the latest events from being copied. */
    private static final int MAX_OFFERED_SEGMENTS = 4;

    private static final int MAX_REPLY_BYTES = 2 << 20;

    private final Spool spool;
    private final SpoolPeers peers;
    private final IngestEnvironment environment;
    private volatile boolean hasCopiedAll;

    // The state of the round, whose steps run one after another.
    private long firstCounter;
    private long endCounter;
    private boolean hasMoreToCopy;

    SegmentCopier(Spool spool, SpoolPeers peers, IngestEnvironment environment) {
        this.spool = spool;
        this.peers = peers;
        this.environment = environment;
    }

    /** Returns whether the last round reached every other spool and found no gap below the segments that are being recorded. */
    boolean hasCopiedAll() {
        return hasCopiedAll;
    }

    /** Runs one round for the counters from {@code first} up to {@code end}. Only the local disk can fail it. */
    CompletableFuture<?> copySegments(long first, long end) {
        firstCounter = Math.max(first, spool.getEvictedCounter());
        endCounter = end;
        List<SpoolPeers.Peer> reachable = peers.listPeers();
        // A spool that does not answer may hold the only copy of a counter.
        hasMoreToCopy = reachable.size() < peers.listOtherSpools().size();
        return runInTurn(reachable, this::copyFromPeer).thenRun(() -> hasCopiedAll = !hasMoreToCopy);
    }

    CompletableFuture<Offer> offerSegments(OfferRequest request) {
        return CompletableFuture.supplyAsync(() -> createOffer(request), environment.getExecutor());
    }

    private Offer createOffer(OfferRequest request) {
        RangeSet<Long> missing = TreeRangeSet.create(Lists.transform(request.missingCounters(), CounterRange::toRange));
        List<SegmentSummary> offered = spool.listSegments(segment -> true).stream()
                .map(segment -> new SegmentSummary(
                        segment.getHeader().id(),
                        new CounterRange(segment.getFirstCounter(), segment.getLastStoredCounter()),
                        segment.getFile().getSize()))
                .filter(summary -> missing.intersects(summary.counters().toRange()))
                .limit(MAX_OFFERED_SEGMENTS)
                .toList();
        return new Offer(offered, spool.getRecordingCounter());
    }

    CompletableFuture<Bytes> readBlocks(BlockRequest request) {
        Segment segment = spool.getSegment(request.segmentId());
        return CompletableFuture.supplyAsync(
                () -> segment == null ? Bytes.EMPTY : segment.getFile().readBlocks(request.offset(), MAX_REPLY_BYTES),
                environment.getExecutor());
    }

    /** The counters of which only {@code peer} has a copy come first. */
    private CompletableFuture<?> copyFromPeer(SpoolPeers.Peer supplier) {
        NodeId peer = supplier.node();
        RangeSet<Long> missing = findMissingCounters();
        RangeSet<Long> sole = peers.subtractHeldCounters(missing, CollectionFilter.NONE, peer);
        return copyCounters(peer, sole, this::findMissingCounters)
                .thenCompose(first -> first.segments().size() == MAX_OFFERED_SEGMENTS || sole.equals(missing)
                        ? completedFuture(first)
                        : copyCounters(peer, findMissingCounters(), this::findMissingCounters))
                // Later counters come from the first peer that is recording, so the other reader's are not copied too.
                .thenAccept(offer -> endCounter = Math.min(endCounter, offer.recordingCounter()))
                .thenCompose(unused ->
                        copyCounters(peer, findIncompleteCounters(supplier), () -> findIncompleteCounters(supplier)))
                .exceptionally(failure -> {
                    if (ServiceException.unwrapFailure(failure) instanceof UncheckedIOException diskFailure) {
                        throw diskFailure;
                    }
                    LOG.debug("The spool could not copy from peer={}.", peer, failure);
                    hasMoreToCopy = true;
                    return null;
                });
    }

    private CompletableFuture<Offer> copyCounters(
            NodeId peer, RangeSet<Long> counters, Supplier<RangeSet<Long>> remainingCounters) {
        if (counters.isEmpty()) {
            return completedFuture(new Offer(List.of(), Long.MAX_VALUE));
        }
        var request = new OfferRequest(CounterRange.listRanges(counters));
        return environment
                .callNode(peer, SpoolMethods.OFFER_SEGMENTS, request, SpoolMethods.TIMEOUT)
                .thenComposeAsync(
                        offer -> copyOffer(peer, offer, remainingCounters).thenApply(unused -> offer),
                        environment.getExecutor());
    }

    private CompletableFuture<?> copyOffer(NodeId peer, Offer offer, Supplier<RangeSet<Long>> remainingCounters) {
        hasMoreToCopy |= offer.segments().size() == MAX_OFFERED_SEGMENTS;
        return runInTurn(
                offer.segments(),
                summary -> remainingCounters.get().intersects(summary.counters().toRange())
                        ? copySegment(peer, summary)
                        : completedFuture(null));
    }

    private CompletableFuture<?> copySegment(NodeId peer, SegmentSummary summary) {
        Segment copy = spool.getSegment(summary.segmentId());
        var request = new BlockRequest(
                summary.segmentId(), copy == null ? 0 : copy.getFile().getSize());
        if (request.offset() >= summary.storedBytes()) {
            return completedFuture(null);
        }
        return environment
                .callNode(peer, SpoolMethods.READ_BLOCKS, request, SpoolMethods.TIMEOUT)
                .thenComposeAsync(
                        blocks -> blocks.length() > 0 && spool.appendCopy(request.segmentId(), request.offset(), blocks)
                                ? copySegment(peer, summary)
                                : completedFuture(null),
                        environment.getExecutor());
    }

    private RangeSet<Long> findMissingCounters() {
        return spool.getHeldCounters()
                .complement()
                .subRangeSet(Range.closedOpen(firstCounter, Math.max(firstCounter, endCounter)));
    }

    /** A reader that has not learned of a stream omits its collections. */
    private RangeSet<Long> findIncompleteCounters(SpoolPeers.Peer peer) {
        HeldEvents peerEvents = peer.state().heldEvents();
        return peerEvents == null
                ? TreeRangeSet.create()
                : spool.getHeldEvents().findIncompleteCounters(peerEvents).subRangeSet(Range.atLeast(firstCounter));
    }

    private static <T> CompletableFuture<?> runInTurn(List<T> items, Function<T, CompletableFuture<?>> step) {
        CompletableFuture<?> result = completedFuture(null);
        for (T item : items) {
            result = result.thenCompose(unused -> step.apply(item));
        }
        return result;
    }
}
