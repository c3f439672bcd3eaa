package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.createRequest;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BucketResolutionTest {
    private static final String CREW_JOBS =
            "SELECT _id AS id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user = auth.user_id())";
    private static final RequestContext USER = createRequest("{'sub':'u1','tenant':7}");

    @Test
    void reportsLookupBucketThatIsNotLoaded() {
        BucketResolution resolution =
                RulesFixture.compileRules(formatStream(CREW_JOBS)).resolveBuckets(USER, bucket -> null);

        assertThat(resolution.isComplete()).isFalse();
        assertThat(resolution.lookupBuckets()).containsExactly("~members|0[\"u1\"]");
    }

    @Test
    void matchesLookupResultsByValueAndType() {
        var fixture = new RulesFixture(formatStream(CREW_JOBS));
        fixture.insertDocuments("members", "{user:'u1', crew:1.0}", "{user:'u1', crew:null}", "{user:'u2', crew:2}");
        fixture.insertDocuments("jobs", "{_id:'a', crew:1}", "{_id:'b', crew:'1'}", "{_id:'c', crew:2}", "{_id:'d'}");

        assertThat(fixture.getVisibleRows(USER))
                .containsExactly(new BucketRow("s|0[1]", "jobs", "a", Bytes.fromUtf8("{\"id\":\"a\"}")));
    }

    @Test
    void keysOuterLookupByResultOfInnerLookup() {
        var fixture = new RulesFixture(formatStream("""
                SELECT _id AS id FROM notes WHERE job IN (SELECT _id FROM jobs WHERE tenant = auth.parameter('tenant')
                AND crew IN (SELECT crew FROM members WHERE user = auth.user_id()))"""));
        fixture.insertDocuments("members", "{user:'u1', crew:'c'}");
        fixture.insertDocuments("jobs", "{_id:'j', tenant:7, crew:'c'}", "{_id:'k', tenant:7, crew:'d'}");

        BucketResolution resolution = fixture.resolveBuckets(USER);

        assertThat(resolution.lookupBuckets()).containsExactly("~jobs|1[7,\"c\"]", "~members|0[\"u1\"]");
        assertThat(resolution.buckets()).extracting(ResolvedBucket::name).containsExactly("s|0[\"j\"]");
    }

    @Test
    void keysJoinedCollectionThatHasNoRequestCondition() {
        var fixture = new RulesFixture(formatStream("""
                SELECT jobs._id AS id FROM jobs JOIN members m ON m.crew = jobs.crew JOIN roles r ON r._id = m.role
                WHERE m.user = auth.user_id() AND r.active"""));
        fixture.insertDocuments("members", "{user:'u1', crew:'c', role:4}");

        assertThat(fixture.resolveBuckets(USER).lookupBuckets()).containsExactly("~members|0[\"u1\"]", "~roles|1[4]");
    }

    @Test
    void sharesBucketBetweenQueriesWithSameParameters() {
        var fixture = new RulesFixture(formatStream(
                "SELECT _id AS id FROM a WHERE owner = auth.user_id() AND tenant = auth.parameter('tenant')",
                "SELECT _id AS id FROM b WHERE org = auth.parameter('tenant') AND auth.user_id() IN (author, editor)"));

        assertThat(fixture.resolveBuckets(USER).buckets())
                .extracting(ResolvedBucket::name)
                .containsExactly("s|0[\"u1\",7]");
    }

    @Test
    void mergesReasonsAndPrioritiesOfSubscriptions() {
        var fixture = new RulesFixture("""
                config: {edition: 3}
                streams:
                  unused: {query: SELECT _id AS id FROM notes}
                  parts: {auto_subscribe: true, priority: 2, query: SELECT _id AS id FROM parts}
                """);

        BucketResolution resolution = fixture.resolveBuckets(
                createRequest("{}", new Subscription("unknown", "{}", 0), new Subscription("parts", "{}", 1)));

        assertThat(resolution.streams()).containsExactly(new ResolvedStream("parts", true, List.of()));
        assertThat(resolution.buckets())
                .containsExactly(new ResolvedBucket(
                        "parts|0[]", 1, List.of(new SubscriptionReason(true, 0), new SubscriptionReason(false, 1))));
        assertThat(fixture.resolveBuckets(new RequestContext("{}", "{}", false, List.of()))
                        .buckets())
                .isEmpty();
    }

    @Test
    void confinesEvaluationErrorToItsSubscription() {
        var fixture =
                new RulesFixture(formatStream("SELECT _id AS id FROM jobs WHERE _id IN subscription.parameter('ids')"));

        BucketResolution resolution = fixture.resolveBuckets(createRequest(
                "{}", new Subscription("s", "{\"ids\":\"[1\"}", null), new Subscription("s", "{\"ids\":[2]}", null)));

        assertThat(resolution.buckets()).extracting(ResolvedBucket::name).containsExactly("s|0[2]");
        assertThat(resolution.streams().get(0).errors())
                .extracting(StreamError::subscription)
                .containsExactly(new SubscriptionReason(false, 0));
    }

    @Test
    void namesLargestRulePastBucketLimit() {
        var fixture = new RulesFixture("""
                config: {edition: 3}
                streams:
                  large: {auto_subscribe: true, query: SELECT _id AS id FROM a WHERE k IN auth.parameter('keys')}
                  small: {query: SELECT _id AS id FROM b}
                """);
        String claims = "{'keys':" + IntStream.range(0, 10_000).boxed().toList() + "}";

        assertThat(fixture.resolveBuckets(createRequest(claims)).buckets()).hasSize(10_000);
        assertThatThrownBy(() -> fixture.resolveBuckets(createRequest(claims, new Subscription("small", "{}", null))))
                .matches(failure -> ServiceException.hasCode(failure, RulesError.TOO_MANY_BUCKETS))
                .hasMessageContaining("Rule 'large'");
    }

    @Test
    void boundsProductOfSubscriptionsAndBuckets() {
        var fixture = new RulesFixture(formatStream("SELECT _id AS id FROM t WHERE a IN auth.parameter('k')"));
        RequestContext request = createRequest(
                "{'k':" + IntStream.range(0, 1000).boxed().toList() + "}",
                Collections.nCopies(1000, new Subscription("s", "{}", null)).toArray(Subscription[]::new));

        assertThatThrownBy(() -> fixture.resolveBuckets(request))
                .matches(failure -> ServiceException.hasCode(failure, RulesError.TOO_MANY_BUCKETS));
    }

    @Test
    void boundsCrossProductOfRequestArrays() {
        var fixture = new RulesFixture(
                formatStream(
                        "SELECT _id AS id FROM t WHERE a IN auth.parameter('k') AND b IN auth.parameter('k') AND c IN auth.parameter('k')"));
        RequestContext request =
                createRequest("{'k':" + IntStream.range(0, 5000).boxed().toList() + "}");

        assertThatThrownBy(() -> fixture.resolveBuckets(request)).hasMessageContaining("joined parameter rows");
    }

    @Test
    void escapesDelimitersInRuleNamesAndValues() {
        var fixture = new RulesFixture("""
                bucket_definitions:
                  "~a|0":
                    parameters: SELECT request.user_id() AS u
                    data: [SELECT _id AS id FROM t WHERE owner = bucket.u]
                """);

        assertThat(fixture.resolveBuckets(createRequest("{'sub':'a\\',\\ud800'}"))
                        .buckets())
                .extracting(ResolvedBucket::name)
                .containsExactly("%7Ea%7C0[\"a\\\",\\ud800\"]");
    }

    @Test
    void requiresRowInParameterTableThatNoConditionReads() {
        var fixture = new RulesFixture("""
                bucket_definitions:
                  b:
                    parameters: SELECT request.user_id() AS u FROM flags
                    data: [SELECT _id AS id FROM t WHERE owner = bucket.u]
                """);
        assertThat(fixture.resolveBuckets(USER).buckets()).isEmpty();

        fixture.insertDocuments("flags", "{_id:1}");
        assertThat(fixture.resolveBuckets(USER).buckets()).hasSize(1);
    }

    @Test
    void refusesLookupRowOfUnknownVersion() {
        SyncRules rules = RulesFixture.compileRules(formatStream(CREW_JOBS));

        assertThatThrownBy(() -> rules.resolveBuckets(USER, bucket -> List.of(Bytes.fromUtf8("2\n1"))))
                .matches(failure -> ServiceException.hasCode(failure, CoreError.UNKNOWN_FORMAT_VERSION));
    }
}
