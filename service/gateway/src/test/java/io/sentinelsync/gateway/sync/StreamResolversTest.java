package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.model.ModelSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The metadata is restored from a backup that precedes a change in place, while the gateway keeps running. */
class StreamResolversTest {
    private static final StreamRecord INITIAL =
            new StreamRecord(new StreamId(1), "default", 1, ModelSource.RULES, false);

    private final List<StreamId> compiledIds = new ArrayList<>();
    private final StreamResolvers resolvers = new StreamResolvers(
            (stream, rules) -> {
                compiledIds.add(rules.id());
                return CompletableFuture.completedFuture(stream.compileRules(rules, "app")::resolveBuckets);
            },
            Runnable::run,
            () -> {});

    @Test
    void compilesDroppedRevisionAgain() {
        resolvers.updateRules(INITIAL, 0);
        resolvers.updateRules(createChangedStream(2), 1);
        assertThat(resolvers.findResolver(0)).isNull();

        resolvers.updateRules(INITIAL, 1);

        assertThat(resolvers.findResolver(0)).isNotNull();
    }

    @Test
    void replacesLostRevisionWhoseNumberIsUsedAgain() {
        resolvers.updateRules(createChangedStream(2), 1);
        BucketResolver lost = resolvers.findResolver(1);

        resolvers.updateRules(createChangedStream(3), 1);

        assertThat(compiledIds).containsExactly(new StreamId(2), new StreamId(3));
        assertThat(resolvers.findResolver(1)).isNotNull().isNotSameAs(lost);
    }

    private static StreamRecord createChangedStream(long rulesId) {
        var rules = new StreamRules(new StreamId(rulesId), 1, 2, ModelSource.ALTERNATE_RULES, Map.of());
        return INITIAL.withHistory(new RulesHistory(List.of(rules), null, null));
    }
}
