package io.sentinelsync.source;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.Futures;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Compares expectations with a source that drops, renames and truncates collections without events. It first looks up
 * the keys, and lists the collections only after those queries have returned. In the other order, a rename could put
 * a collection that has the key in the place of a truncated one, and neither read would show a difference.
 *
 * <p>A read that fails or misses its deadline omits the expectations that need it. Until an overdue read ends, later rounds
 * omit those expectations at once, so a locked collection neither delays each bump nor accumulates queries. Thread-safe.
 */
public final class RoundRunner {
    /** The commands of one round, which all go to one server. No method blocks. */
    public interface Reads {
        int getMaxCollectionsPerQuery();

        /** Returns those of {@code keys}, by collection, that exist. */
        CompletableFuture<SetMultimap<String, DocumentKey>> findKeys(SetMultimap<String, DocumentKey> keys);

        /** Returns the identities of the database's collections by name, and fails unless the source has one shard and the connection is still that of the key queries. */
        CompletableFuture<Map<String, String>> listCollections();

        /** Makes {@code wait} fail unless it completes within the time for which one read may delay a bump. */
        <T> CompletableFuture<T> applyDeadline(CompletableFuture<T> wait);
    }

    /**
     * A source reads the collections of one query in sequence, so a round divides them among this many; see
     * journal/source/rounds.md.
     */
    public static final int PARALLEL_QUERY_COUNT = 8;

    private final Multiset<String> overdueCollections = ConcurrentHashMultiset.create();
    private final AtomicInteger overdueListingCount = new AtomicInteger();

    /** Completes when the bump may start, within two deadlines and never with a failure. The listing can still be running. */
    public CompletableFuture<Round> startRound(RoundRequest request, Reads reads, Object connection) {
        List<CatalogExpectation> readable = request.awaited().stream()
                .filter(expectation -> expectation.getKeys().keySet().stream().noneMatch(overdueCollections::contains))
                .toList();
        if (readable.isEmpty() || overdueListingCount.get() > 0) {
            return CompletableFuture.completedFuture(Round.NONE);
        }
        SetMultimap<String, DocumentKey> keys = TreeMultimap.create();
        readable.forEach(expectation -> expectation.getKeys().forEach(keys::put));
        List<CompletableFuture<SetMultimap<String, DocumentKey>>> queries = new ArrayList<>();
        int collectionsPerQuery = Ints.constrainToRange(
                IntMath.divide(keys.keySet().size(), PARALLEL_QUERY_COUNT, RoundingMode.CEILING),
                1,
                reads.getMaxCollectionsPerQuery());
        for (List<String> collections : Iterables.partition(keys.keySet(), collectionsPerQuery)) {
            queries.add(limitWait(
                            reads.findKeys(Multimaps.filterKeys(keys, Set.copyOf(collections)::contains)),
                            reads,
                            () -> overdueCollections.addAll(collections),
                            () -> collections.forEach(overdueCollections::remove))
                    .exceptionally(failure -> TreeMultimap.create()));
        }
        // A listing after the bump would miss a collection that was renamed into the rules and has been dropped since
        // that bump.
        boolean awaitsListing = request.awaited().stream().anyMatch(CatalogExpectation::allowsNewCollection);
        return Futures.collectResults(queries.stream())
                .thenCompose(replies -> {
                    CompletableFuture<RoundResult> result = limitWait(
                                    reads.listCollections(),
                                    reads,
                                    overdueListingCount::incrementAndGet,
                                    overdueListingCount::decrementAndGet)
                            .thenApply(listing -> compareExpectations(request, replies, listing))
                            .exceptionally(failure -> RoundResult.EMPTY);
                    var round = new Round(result, connection);
                    return awaitsListing ? result.thenApply(unused -> round) : CompletableFuture.completedFuture(round);
                })
                .exceptionally(failure -> Round.NONE);
    }

    /** If {@code read} misses its deadline, runs {@code onOverdue}, and then {@code onEnd} once the read ends. */
    private static <T> CompletableFuture<T> limitWait(
            CompletableFuture<T> read, Reads reads, Runnable onOverdue, Runnable onEnd) {
        return reads.applyDeadline(read.copy()).whenComplete((value, failure) -> {
            if (!read.isDone()) {
                onOverdue.run();
                Futures.onCompletion(read, (lateValue, lateFailure) -> onEnd.run());
            }
        });
    }

    private static RoundResult compareExpectations(
            RoundRequest request, List<SetMultimap<String, DocumentKey>> replies, Map<String, String> listing) {
        SetMultimap<String, DocumentKey> foundKeys = TreeMultimap.create();
        replies.forEach(foundKeys::putAll);
        return new RoundResult(
                collectHashes(request.awaited().stream()
                        .filter(expectation -> foundKeys
                                        .entries()
                                        .containsAll(expectation.getKeys().entrySet())
                                && !expectation.hasReplacedCollection(listing)
                                && !expectation.hasNewCollection(listing))),
                collectHashes(Stream.of(request.awaited(), request.others())
                        .flatMap(Collection::stream)
                        .filter(expectation -> expectation.hasReplacedCollection(listing))));
    }

    private static Set<Long> collectHashes(Stream<CatalogExpectation> expectations) {
        return expectations.map(CatalogExpectation::getHash).collect(ImmutableSet.toImmutableSet());
    }
}
