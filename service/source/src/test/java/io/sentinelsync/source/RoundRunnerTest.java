package io.sentinelsync.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundRunnerTest {
    private static final DocumentKey KEY = DocumentKey.fromBsonValue(new BsonInt32(1));
    private static final CatalogExpectation ORDERS = createExpectation("orders");
    private static final CatalogExpectation PARTS = createExpectation("parts");
    private static final Map<String, String> LISTING = Map.of("orders", "uuid", "parts", "uuid", "unselected", "uuid");

    /** Reads that the test completes itself. */
    private static final class ManualReads implements RoundRunner.Reads {
        final Map<String, CompletableFuture<SetMultimap<String, DocumentKey>>> queries = new LinkedHashMap<>();
        final CompletableFuture<Map<String, String>> listing = new CompletableFuture<>();
        final List<CompletableFuture<?>> waits = new ArrayList<>();
        final List<Integer> querySizes = new ArrayList<>();
        boolean isListingStarted;

        @Override
        public int getMaxCollectionsPerQuery() {
            return 25;
        }

        @Override
        public CompletableFuture<SetMultimap<String, DocumentKey>> findKeys(SetMultimap<String, DocumentKey> keys) {
            querySizes.add(keys.keySet().size());
            return queries.computeIfAbsent(keys.keySet().iterator().next(), name -> new CompletableFuture<>());
        }

        @Override
        public CompletableFuture<Map<String, String>> listCollections() {
            isListingStarted = true;
            return listing;
        }

        @Override
        public <T> CompletableFuture<T> applyDeadline(CompletableFuture<T> wait) {
            waits.add(wait);
            return wait;
        }

        void returnKey(String collection) {
            queries.get(collection).complete(ImmutableSetMultimap.of(collection, KEY));
        }

        void passDeadline() {
            List.copyOf(waits).forEach(wait -> wait.completeExceptionally(new TimeoutException()));
        }
    }

    private final RoundRunner runner = new RoundRunner();
    private final ManualReads reads = new ManualReads();

    @Test
    void listsCollectionsOnlyAfterEveryKeyQueryHasReturned() {
        CompletableFuture<RoundResult> result = runRound(reads);

        reads.returnKey("orders");
        assertThat(reads.isListingStarted).isFalse();
        reads.returnKey("parts");
        reads.listing.complete(LISTING);

        assertThat(result).isCompletedWithValue(createResult(Set.of(ORDERS.getHash(), PARTS.getHash())));
    }

    @ParameterizedTest
    @CsvSource({"7, 7, 1", "16, 8, 2", "200, 8, 25", "300, 12, 25"})
    void dividesCollectionsAmongParallelQueries(int collectionCount, int queryCount, int collectionsPerQuery) {
        List<CatalogExpectation> expectations = IntStream.range(0, collectionCount)
                .mapToObj(index -> createExpectation("orders_" + index))
                .toList();

        assertThat(runner.startRound(new RoundRequest(expectations, List.of()), reads, "connection"))
                .isNotDone();

        assertThat(reads.querySizes).hasSize(queryCount).containsOnly(collectionsPerQuery);
    }

    @Test
    void omitsExpectationsWithMissingKeyOrNewCollection() {
        CompletableFuture<RoundResult> result = runRound(reads);

        reads.queries.get("orders").complete(ImmutableSetMultimap.of());
        reads.returnKey("parts");
        reads.listing.complete(Map.of("orders", "uuid", "parts", "uuid", "parts_2", "uuid"));

        assertThat(result).isCompletedWithValue(RoundResult.EMPTY);
    }

    @Test
    void reportsReplacedCollectionOfStreamWithoutRequests() {
        CompletableFuture<RoundResult> result = runner.startRound(
                        new RoundRequest(List.of(ORDERS), List.of(PARTS)), reads, "connection")
                .thenCompose(Round::getResult);

        reads.returnKey("orders");
        reads.listing.complete(Map.of("orders", "uuid", "parts", "other"));

        assertThat(reads.queries).containsOnlyKeys("orders");
        assertThat(result).isCompletedWithValue(new RoundResult(Set.of(ORDERS.getHash()), Set.of(PARTS.getHash())));
    }

    @Test
    void omitsExpectationOfOverdueQueryUntilThatQueryEnds() {
        CompletableFuture<RoundResult> result = runRound(reads);
        reads.returnKey("orders");
        reads.passDeadline();
        reads.listing.complete(LISTING);
        assertThat(result).isCompletedWithValue(createResult(Set.of(ORDERS.getHash())));

        var secondReads = new ManualReads();
        assertThat(runRound(secondReads)).isNotDone();
        assertThat(secondReads.queries).containsOnlyKeys("orders");

        reads.returnKey("parts");
        var thirdReads = new ManualReads();
        assertThat(runRound(thirdReads)).isNotDone();
        assertThat(thirdReads.queries).containsOnlyKeys("orders", "parts");
    }

    @Test
    void ignoresKeyThatArrivesAfterListingHasStarted() {
        CompletableFuture<RoundResult> result = runRound(reads);
        reads.returnKey("orders");
        reads.passDeadline();

        reads.returnKey("parts");
        reads.listing.complete(LISTING);

        assertThat(result).isCompletedWithValue(createResult(Set.of(ORDERS.getHash())));
    }

    @Test
    void readsNothingWhileListingIsOverdue() {
        CompletableFuture<RoundResult> result = runRound(reads);
        reads.returnKey("orders");
        reads.returnKey("parts");
        reads.passDeadline();

        assertThat(result).isCompletedWithValue(RoundResult.EMPTY);
        assertThat(runRound(new ManualReads())).isCompletedWithValue(RoundResult.EMPTY);
        reads.listing.complete(LISTING);
        assertThat(runRound(new ManualReads())).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"orders, , true", "inbox, , false", "orders, log_, false"})
    void releasesBumpBeforeListingOnlyIfNoCollectionCanBeNew(String name, String prefix, boolean isReleased) {
        var filter = CollectionFilter.of(List.of("orders", name), prefix == null ? List.of() : List.of(prefix));
        var expectation = new CatalogExpectation(filter, ORDERS.getIdentities(), ORDERS.getKeys());
        CompletableFuture<Round> round =
                runner.startRound(new RoundRequest(List.of(expectation), List.of()), reads, "connection");
        assertThat(round).isNotDone();

        reads.returnKey("orders");
        assertThat(round.isDone()).isEqualTo(isReleased);

        reads.listing.complete(LISTING);
        assertThat(round.thenCompose(Round::getResult))
                .isCompletedWithValue(createResult(Set.of(expectation.getHash())));
    }

    private CompletableFuture<RoundResult> runRound(ManualReads roundReads) {
        return runner.startRound(new RoundRequest(List.of(ORDERS, PARTS), List.of()), roundReads, "connection")
                .thenCompose(Round::getResult);
    }

    private static RoundResult createResult(Set<Long> heldHashes) {
        return new RoundResult(heldHashes, Set.of());
    }

    private static CatalogExpectation createExpectation(String collection) {
        return new CatalogExpectation(
                CollectionFilter.of(List.of(), List.of(collection)),
                Map.of(collection, "uuid"),
                Map.of(collection, KEY));
    }
}
