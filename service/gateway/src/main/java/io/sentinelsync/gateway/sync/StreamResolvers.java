package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The compiled rules of one stream, by revision. It belongs to the actor's executor. */
final class StreamResolvers {
    private static final Logger LOG = LoggerFactory.getLogger(StreamResolvers.class);

    private final BiFunction<StreamRecord, StreamRules, CompletableFuture<BucketResolver>> compiler;
    private final Executor actorExecutor;
    private final Runnable onCompiled;
    private final Map<Integer, StreamRules> requestedRules = new HashMap<>();
    private final Map<Integer, BucketResolver> resolvers = new HashMap<>();

    StreamResolvers(
            BiFunction<StreamRecord, StreamRules, CompletableFuture<BucketResolver>> compiler,
            Executor actorExecutor,
            Runnable onCompiled) {
        this.compiler = compiler;
        this.actorExecutor = actorExecutor;
        this.onCompiled = onCompiled;
    }

    /** Returns null until this node's metadata has {@code revision} and it is compiled. No other revision may be used. */
    @Nullable
    BucketResolver findResolver(int revision) {
        return resolvers.get(revision);
    }

    /** Requires that {@link #findResolver} finds {@code revision}. */
    StreamId getRulesId(int revision) {
        return requireNonNull(requestedRules.get(revision)).id();
    }

    /**
     * Compiles the revisions of {@code stream} that this object lacks, and drops those that neither it nor the served checkpoint
     * has. After a restore of the metadata, {@code stream} can have earlier revisions again, or other rules under a known number.
     */
    void updateRules(StreamRecord stream, int servedRevision) {
        requestedRules
                .values()
                .removeIf(rules -> stream.findRevision(rules.revision())
                        .map(current -> !current.id().equals(rules.id()))
                        .orElse(rules.revision() != servedRevision));
        resolvers.keySet().retainAll(requestedRules.keySet());
        for (StreamRules rules : stream.listRules()) {
            if (requestedRules.putIfAbsent(rules.revision(), rules) == null) {
                compileRules(stream, rules);
            }
        }
    }

    private void compileRules(StreamRecord stream, StreamRules rules) {
        compiler.apply(stream, rules)
                .thenAcceptAsync(
                        resolver -> {
                            if (rules.equals(requestedRules.get(rules.revision()))) {
                                resolvers.put(rules.revision(), resolver);
                                onCompiled.run();
                            }
                        },
                        actorExecutor)
                .exceptionally(failure -> {
                    LOG.error(
                            "{}: Cannot compile the rules of streamId={}, so this node cannot serve its clients. Remedy: run the release that deployed them.",
                            ServiceException.from(failure).getCode(),
                            stream.id(),
                            failure);
                    return null;
                });
    }
}
