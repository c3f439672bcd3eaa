package io.sentinelsync.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.rules.bson.BsonTranscoder;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.value.TimestampFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StagedChangeTest {
    private static final String ORDERS = "SELECT _id AS id, title FROM orders WHERE owner = auth.user_id()";
    private static final String CREW_ORDERS =
            "SELECT _id AS id, title, cost FROM orders WHERE crew = auth.parameter('crew')";
    private static final String SITE_ORDERS =
            "SELECT _id AS id, title, site FROM orders WHERE site = auth.parameter('site')";
    private static final String PARTS = "SELECT _id AS id, name FROM parts WHERE crew = auth.parameter('crew')";

    @Test
    void addsOnlyTheQueriesOfANewStreamWhereverItIsInTheFile() {
        StagedChange change = stage(List.of(ORDERS, PARTS), List.of(ORDERS.replace("owner", "author"), PARTS, ORDERS));

        assertThat(listCollections(change.getAdditions())).containsExactly("orders");
        assertThat(change.getUnion().sources())
                .startsWith(change.served().sources().toArray(Plan.BucketSource[]::new))
                .hasSize(3);
        assertThat(change.findObstacle()).isEmpty();
    }

    @Test
    void renamesABucketThatGainsAColumnAlthoughAChangeInPlaceWouldKeepItsName() {
        StagedChange change = stage(List.of(ORDERS, PARTS), List.of(ORDERS.replace("title", "title, cost"), PARTS));

        assertThat(change.getAdditions().sources())
                .singleElement()
                .extracting(Plan.BucketSource::prefix)
                .asString()
                .endsWith("|r7");
        assertThat(change.findObstacle()).isEmpty();
    }

    @Test
    void stagesALookupWithoutTheBucketsThatItGrants() {
        StagedChange change = stage(
                List.of(PARTS),
                List.of(PARTS.replace(
                        "= auth.parameter('crew')", "IN (SELECT crew FROM members WHERE person = auth.user_id())")));

        assertThat(listCollections(change.getAdditions())).containsExactly("members");
    }

    @Test
    void stagesAnotherVersionOfARowOnlyIfItOutranksTheKeptOnes() {
        assertThat(stage(List.of(ORDERS), List.of(ORDERS, CREW_ORDERS)).findObstacle())
                .isEmpty();
        assertThat(stage(List.of(ORDERS), List.of(CREW_ORDERS, ORDERS)).findObstacle())
                .get()
                .asString()
                .contains("collection=orders");
    }

    @Test
    void refusesToReorderKeptVersionsOfARow() {
        assertThat(stage(List.of(ORDERS, CREW_ORDERS), List.of(ORDERS, CREW_ORDERS, SITE_ORDERS))
                        .findObstacle())
                .isEmpty();
        assertThat(stage(List.of(ORDERS, CREW_ORDERS), List.of(CREW_ORDERS, ORDERS, SITE_ORDERS))
                        .findObstacle())
                .isPresent();
    }

    @Test
    void findsTheOrderOfVersionsInCollectionsThatOnlyAWildcardNames() {
        String wildcard = ORDERS.replace("orders", "\"ord%\"");

        assertThat(stage(List.of(wildcard), List.of(CREW_ORDERS.replace("orders", "\"orders_%\""), wildcard))
                        .findObstacle())
                .isPresent();
    }

    @Test
    void refusesAnotherFormatOfValues() {
        Plan served = compile(List.of(ORDERS));
        var staged = new Plan(
                served.sources(), served.definitions(), new BsonTranscoder(new TimestampFormat(' ', false), true));

        assertThat(new StagedChange(served, staged).findObstacle())
                .get()
                .asString()
                .contains("format of values");
    }

    private static StagedChange stage(List<String> servedQueries, List<String> stagedQueries) {
        Plan served = compile(servedQueries);
        Plan staged = compile(stagedQueries);
        return new StagedChange(served, staged.renamePrefixes(PrefixMatcher.matchIdenticalPrefixes(served, staged, 7)));
    }

    /** Gives each query a sync stream of its own. */
    private static Plan compile(List<String> queries) {
        String streams = IntStream.range(0, queries.size())
                .mapToObj(index -> "  stream%d:\n    query: %s\n".formatted(index, queries.get(index)))
                .collect(Collectors.joining());
        return RulesCompiler.compileRules("config: {edition: 3}\nstreams:\n" + streams, "rules", "app")
                .getPlan();
    }

    private static List<String> listCollections(Plan plan) {
        return plan.sources().stream()
                .map(source -> source.query().collections().name())
                .toList();
    }
}
