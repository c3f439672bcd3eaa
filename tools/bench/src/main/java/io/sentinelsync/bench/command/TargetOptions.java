package io.sentinelsync.bench.command;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.run.BenchSettings;
import io.sentinelsync.core.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a running cluster or source. */
final class TargetOptions {
    @Option(names = "--cluster", paramLabel = "FILE", description = "The cluster.json of a running cluster to use.")
    private @Nullable Path clusterFile;

    @Option(names = "--source-uri", paramLabel = "URI", description = "A MongoDB replica set to use as the source.")
    private @Nullable String sourceUri;

    @Option(names = "--database", paramLabel = "NAME", description = "Its database. Default: ${DEFAULT-VALUE}.")
    private String database = "bench";

    @Option(
            names = "--commit-log",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "The `bench commit-log` that serves MongoDB's commit order.")
    private @Nullable Address commitLogRelay;

    @Option(
            names = "--load-balancer",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "A running load balancer, for a workload with load_balancer. Repeatable.")
    private List<Address> loadBalancers = new ArrayList<>();

    BenchSettings applyTo(BenchSettings settings) {
        settings.setCommitLogRelay(commitLogRelay).setLoadBalancers(loadBalancers);
        if (clusterFile != null) {
            settings.setRunningCluster(ClusterDescriptor.readFile(clusterFile));
        }
        return sourceUri == null ? settings : settings.setMongoSource(sourceUri, database);
    }
}
