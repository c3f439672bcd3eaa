package io.sentinelsync.bench.workload;

import io.sentinelsync.simulator.FieldType;
import io.sentinelsync.simulator.RandomValue;
import io.sentinelsync.simulator.SourceBehavior;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A parsed and scaled workload file. References between entries are list indexes. See tools/bench/workloads.md. */
public record Workload(
        String name,
        long seed,
        double warmupSeconds,
        double durationSeconds,
        double drainSeconds,
        Budget budget,
        Source source,
        Population population,
        List<CollectionSpec> collections,
        List<StreamSpec> streams,
        Client client,
        List<Cohort> cohorts,
        List<Writer> writers,
        List<Edit> edits,
        List<Action> preload,
        List<Action> actions,
        List<Action> randomFaults,
        PassCriteria passCriteria) {

    /** The resources of a local run. {@code sourceCores} and {@code generatorCores} are 0 if nothing is pinned. */
    public record Budget(int nodes, int coresPerNode, double memoryGibPerNode, int sourceCores, int generatorCores) {}

    /**
     * The simulated source.
     *
     * @param connectionMbPerSecond what each connection of a service node can receive from it, or 0 if unlimited
     * @param nodeMbPerSecond the same for all connections of a service node together
     */
    public record Source(
            int nodes, int replicas, SourceBehavior behavior, double connectionMbPerSecond, double nodeMbPerSecond) {}

    /** The file's {@code topology}. */
    public record Population(int tablets, int regionCount, List<Double> regionWeights, RandomValue crewSize) {}

    /** A source collection. */
    public record CollectionSpec(
            String name,
            OwnerScope scope,
            int documentsPerOwner,
            RandomValue sizeBytes,
            Map<String, FieldType> fields,
            double compressionRatio,
            boolean isCold) {}

    /**
     * One version of one rule set.
     *
     * @param replaces the index of the replaced stream, or -1
     * @param startAtSeconds empty if the stream is replicated before the run
     * @param keepFractions by collection index
     * @param omittedFields written {@code collection.field}
     */
    public record StreamSpec(
            String name,
            int rulesVersion,
            Selector selector,
            List<Integer> collections,
            int replaces,
            OptionalDouble startAtSeconds,
            Map<Integer, Double> keepFractions,
            Set<String> omittedFields,
            int shardCount,
            boolean hasPartialCheckpoints) {}

    /** A network profile. */
    public record Link(
            double roundTripMillis,
            double jitterMillis,
            double downKbitPerSecond,
            double upKbitPerSecond,
            @Nullable Alternation stalls) {
        public static final Link UNLIMITED = new Link(0, 0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, null);
    }

    /** Alternating periods: sessions and gaps, or transfers and stalls. */
    public record Alternation(RandomValue activeSeconds, RandomValue inactiveSeconds) {}

    /**
     * The tablets' retry policy and route.
     *
     * @param leavesSilentStream whether a tablet reconnects if its stream is silent for a request timeout while it waits
     *     for a confirmation, which no SDK does
     */
    public record Client(
            long requestTimeoutMillis,
            long backoffInitialMillis,
            long backoffMaxMillis,
            long backoffMinMillis,
            double duplicateRequestProbability,
            boolean acceptsGzip,
            boolean leavesSilentStream,
            boolean usesLoadBalancer) {}

    /** What a tablet has stored at its first connection. */
    public enum InitialState implements FormatName {
        CURRENT,
        STALE,
        EMPTY
    }

    /** Whether a tablet that goes offline closes its connection. */
    public enum CloseMode implements FormatName {
        GRACEFUL,
        SILENT
    }

    /** Tablets with the same behavior. */
    public record Cohort(
            String name,
            double fraction,
            Link link,
            InitialState initialState,
            @Nullable RandomValue connectAtSeconds,
            @Nullable Alternation sessions,
            CloseMode closeMode,
            RandomValue queuedWrites,
            RandomValue subscribedCrews,
            TimeCompression timeCompression) {}

    /** Backend traffic. */
    public record Writer(Rate rate, WritePattern pattern) {}

    /** Tablet edits, each followed by a checkpoint request. */
    public record Edit(
            long seed,
            Rate rate,
            Selector selector,
            Skew ownerSkew,
            Skew keySkew,
            Weights<Integer> collectionWeights,
            RandomValue writesPerEdit,
            double concurrentWriteProbability,
            Weights<WriteOperation> concurrentWriteOperations,
            double disconnectAfterRequestProbability) {}
}
