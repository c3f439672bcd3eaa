package io.sentinelsync.rules;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResolutionWorkTest {
    @Test
    void boundsTextOfBucketNames() {
        String parameters = "{\"list\": %s, \"text\": \"%s\"}"
                .formatted(IntStream.range(0, 20_000).boxed().toList(), "x".repeat(1_000));

        checkRefusal(
                "a IN subscription.parameter('list') AND b = subscription.parameter('text')",
                "{}",
                List.of(new Subscription("s", parameters, null)));
    }

    @Test
    void boundsArrayElementsThatYieldNoBucket() {
        String claims = "{\"list\": %s}".formatted(Collections.nCopies(1_000, "null"));

        checkRefusal(
                "a IN auth.parameter('list')", claims, Collections.nCopies(2_000, new Subscription("s", "{}", null)));
    }

    private static void checkRefusal(String filter, String claimsJson, List<Subscription> subscriptions) {
        SyncRules rules = RulesCompiler.compileRules("""
                config: {edition: 3}
                streams:
                  s:
                    query: SELECT _id AS id FROM t WHERE %s
                """.formatted(filter), "rules.yaml", "app");

        assertThatThrownBy(() -> rules.resolveBuckets(
                        new RequestContext(claimsJson, "{}", false, subscriptions), lookup -> List.of()))
                .hasMessageContaining("work units");
    }
}
