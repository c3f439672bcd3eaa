package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The compiled rules of one stream, by revision. It belongs to the hub's executor. */
final class StreamResolvers {
    private static final Logger LOG = LoggerFactory.getLogger(StreamResolvers.class);

    private final SyncEnvironment environment;
    private final Executor hubExecutor;
    private final Runnable onCompiled;
    private final NavigableMap<Integer, BucketResolver> resolvers = new TreeMap<>();
    private int lastRequestedRevision = -1;

    StreamResolvers(SyncEnvironment environment, Executor hubExecutor, Runnable onCompiled) {
        this.environment = environment;
        this.hubExecutor = hubExecutor;
        this.onCompiled = onCompiled;
    }

    /** Returns null until this node's metadata has {@code revision} and it is compiled. No other revision may be used. */
    @Nullable
    BucketResolver findResolver(int revision) {
        return resolvers.get(revision);
    }

    /** Compiles the new revisions of {@code stream}, and drops those that neither it nor the served checkpoint has. */
    void updateRules(StreamRecord stream, int servedRevision) {
        List<StreamRules> revisions = stream.listRules();
        resolvers.headMap(revisions.get(0).revision()).keySet().removeIf(revision -> revision != servedRevision);
        for (StreamRules rules : revisions) {
            if (rules.revision() > lastRequestedRevision) {
                lastRequestedRevision = rules.revision();
                compileRules(stream, rules);
            }
        }
    }

    private void compileRules(StreamRecord stream, StreamRules rules) {
        environment
                .rulesCompiler()
                .apply(stream, rules)
                .thenAcceptAsync(
                        resolver -> {
                            resolvers.put(rules.revision(), resolver);
                            onCompiled.run();
                        },
                        hubExecutor)
                .exceptionally(failure -> {
                    LOG.error(
                            "{}: Cannot compile the rules of streamId={}, so this node cannot serve its tablets. Remedy: run the release that deployed them.",
                            ServiceException.from(failure).getCode(),
                            stream.id(),
                            failure);
                    return null;
                });
    }
}
