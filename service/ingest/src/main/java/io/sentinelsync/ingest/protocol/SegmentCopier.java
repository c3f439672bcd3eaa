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
import io.sentinelsync.ingest.spool.Segment;
import io.sentinelsync.ingest.spool.Spool;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from peers the segments that hold counters which the spool lacks, and offers its own in return. So a spool
 * without a cursor follows a reader, and a reader fills the gaps of its outages and of damaged files. Thread-safe.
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

    SegmentCopier(Spool spool, SpoolPeers peers, IngestEnvironment environment) {
        this.spool = spool;
        this.peers = peers;
        this.environment = environment;
    }

    /** Returns whether the last round found no gap below the segments that are being recorded. */
    boolean hasCopiedAll() {
        return hasCopiedAll;
    }

    /** Runs one round for the counters below {@code endCounter}, which only the local disk can fail. One may run at a time. */
    CompletableFuture<?> copySegments(long firstCounter, long endCounter) {
        var round = new Round(Math.max(firstCounter, spool.getEvictedCounter()), endCounter);
        CompletableFuture<?> result = completedFuture(null);
        for (NodeId peer : peers.listPeers()) {
            result = result.thenCompose(unused -> round.copyFromPeer(peer));
        }
        return result.thenRun(() -> hasCopiedAll = !round.hasMoreToCopy);
    }

    CompletableFuture<Offer> offerSegments(OfferRequest request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    RangeSet<Long> missing =
                            TreeRangeSet.create(Lists.transform(request.missingCounters(), CounterRange::toRange));
                    List<SegmentSummary> offered =
                            spool
                                    .listSegments(segment -> missing.intersects(
                                            getStoredCounters(segment).toRange()))
                                    .stream()
                                    .limit(MAX_OFFERED_SEGMENTS)
                                    .map(segment -> new SegmentSummary(
                                            segment.getHeader().id(),
                                            getStoredCounters(segment),
                                            segment.getStoredBytes()))
                                    .toList();
                    return new Offer(offered, spool.getRecordingCounter());
                },
                environment.getExecutor());
    }

    CompletableFuture<Bytes> readBlocks(BlockRequest request) {
        Segment segment = spool.getSegment(request.segmentId());
        return CompletableFuture.supplyAsync(
                () -> segment == null ? Bytes.EMPTY : segment.readBlocks(request.offset(), MAX_REPLY_BYTES),
                environment.getExecutor());
    }

    private static CounterRange getStoredCounters(Segment segment) {
        return new CounterRange(segment.getFirstCounter(), segment.getLastStoredCounter());
    }

    /** The state of one round, whose steps run one after another. */
    private final class Round {
        private final long firstCounter;

        /** Later counters come from the first peer that is recording, so the other reader's are not copied as well. */
        private long endCounter;

        private boolean hasMoreToCopy;

        Round(long firstCounter, long endCounter) {
            this.firstCounter = firstCounter;
            this.endCounter = endCounter;
        }

        /** The counters of which only {@code peer} has a copy come first. */
        CompletableFuture<?> copyFromPeer(NodeId peer) {
            RangeSet<Long> missing = findMissingCounters();
            RangeSet<Long> sole = peers.subtractHeldCounters(missing, peer);
            return requestOffer(peer, sole)
                    .thenCompose(first -> first.segments().size() == MAX_OFFERED_SEGMENTS || sole.equals(missing)
                            ? completedFuture(first)
                            : requestOffer(peer, findMissingCounters()))
                    .handle((offer, failure) -> {
                        if (failure == null) {
                            endCounter = Math.min(endCounter, offer.recordingCounter());
                        } else if (ServiceException.unwrapFailure(failure)
                                instanceof UncheckedIOException diskFailure) {
                            throw diskFailure;
                        } else {
                            LOG.debug("The spool could not copy from peer={}.", peer, failure);
                            hasMoreToCopy = true;
                        }
                        return null;
                    });
        }

        private CompletableFuture<Offer> requestOffer(NodeId peer, RangeSet<Long> counters) {
            return counters.isEmpty()
                    ? completedFuture(new Offer(List.of(), Long.MAX_VALUE))
                    : environment
                            .callNode(
                                    peer,
                                    SpoolMethods.OFFER_SEGMENTS,
                                    new OfferRequest(CounterRange.listRanges(counters)),
                                    SpoolMethods.TIMEOUT)
                            .thenComposeAsync(
                                    offer -> copyOffer(peer, offer).thenApply(unused -> offer),
                                    environment.getExecutor());
        }

        private CompletableFuture<?> copyOffer(NodeId peer, Offer offer) {
            hasMoreToCopy |= offer.segments().size() == MAX_OFFERED_SEGMENTS;
            CompletableFuture<?> result = completedFuture(null);
            for (SegmentSummary summary : offer.segments()) {
                result = result.thenCompose(unused ->
                        findMissingCounters().intersects(summary.counters().toRange())
                                ? copySegment(peer, summary)
                                : completedFuture(null));
            }
            return result;
        }

        private CompletableFuture<?> copySegment(NodeId peer, SegmentSummary summary) {
            long segmentId = summary.segmentId();
            Segment copy = spool.getSegment(segmentId);
            long offset = copy == null ? 0 : copy.getStoredBytes();
            if (offset >= summary.storedBytes()) {
                return completedFuture(null);
            }
            return environment
                    .callNode(peer, SpoolMethods.READ_BLOCKS, new BlockRequest(segmentId, offset), SpoolMethods.TIMEOUT)
                    .thenComposeAsync(
                            blocks -> blocks.length() > 0
                                            && spool.appendCopy(segmentId, offset, blocks, environment.getNanos())
                                    ? copySegment(peer, summary)
                                    : completedFuture(null),
                            environment.getExecutor());
        }

        private RangeSet<Long> findMissingCounters() {
            return spool.getHeldCounters()
                    .complement()
                    .subRangeSet(Range.closedOpen(firstCounter, Math.max(firstCounter, endCounter)));
        }
    }
}
