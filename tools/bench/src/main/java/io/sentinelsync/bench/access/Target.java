package io.sentinelsync.bench.access;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.RuleGenerator;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.bench.tablet.SyncEndpoint;
import io.sentinelsync.bench.tablet.TabletGroup.TokenSource;
import io.sentinelsync.core.Address;
import io.sentinelsync.localcluster.Descriptors;
import io.sentinelsync.localcluster.TokenIssuer;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * How a generator reaches the server under test and its source. It contains secrets.
 *
 * @param simulatorNodes empty if the source is MongoDB
 * @param gateways the nodes of {@code endpoints}; empty for another server
 * @param loadBalancers if empty, a generator starts the load balancers that its workload needs
 * @param commitLogRelay the {@link CommitLogRelay}; without one, each reader opens a cursor on MongoDB
 */
public record Target(
        String sourceUri,
        String database,
        List<SimulatorConfig.Node> simulatorNodes,
        List<SyncEndpoint> endpoints,
        List<ClusterDescriptor.ServiceNode> gateways,
        List<Address> loadBalancers,
        String signingKey,
        @Nullable Address commitLogRelay) {
    static final String APPLICATION_NAME = "bench";

    /** The fields that the commit order must contain. */
    public static final List<String> RECORDED_FIELDS = List.of(
            DocumentGenerator.OWNER_FIELD, DocumentGenerator.VERSION_FIELD, Memberships.TARGET_FIELD, WriteTags.FIELD);

    public static Target fromDescriptor(
            ClusterDescriptor cluster, List<Address> loadBalancers, @Nullable Address commitLogRelay) {
        List<ClusterDescriptor.ServiceNode> gateways = cluster.nodes().stream()
                .filter(node -> node.syncUrl() != null && !node.syncUrl().isEmpty())
                .toList();
        return new Target(
                cluster.sourceUri(),
                cluster.database(),
                cluster.sourceNodes().stream().map(Descriptors::toSimulatorNode).toList(),
                gateways.stream()
                        .map(node -> new SyncEndpoint(node.id().value(), URI.create(node.syncUrl()), true))
                        .toList(),
                gateways,
                loadBalancers,
                cluster.signingKey(),
                commitLogRelay);
    }

    public static MongoClient connectToSource(String uri) {
        return connectToSource(uri, APPLICATION_NAME);
    }

    static MongoClient connectToSource(String uri, String applicationName) {
        return MongoClients.create(MongoClientSettings.builder()
                .applyToSocketSettings(socket -> socket.readTimeout(30, TimeUnit.SECONDS))
                .applyToServerSettings(server -> server.heartbeatFrequency(1, TimeUnit.SECONDS))
                .applyConnectionString(new ConnectionString(uri))
                .applicationName(applicationName)
                .build());
    }

    public Optional<SimulatorControl> createSimulatorControl() {
        return simulatorNodes.isEmpty() ? Optional.empty() : Optional.of(new SimulatorControl(simulatorNodes));
    }

    /** Opens the commit order at the first write after the base data. */
    public CommitLog openCommitLog(Fleet fleet) {
        if (commitLogRelay != null) {
            return new RelayedCommitLog(commitLogRelay, fleet.getSourceCollectionNames());
        }
        return createSimulatorControl()
                .<CommitLog>map(
                        control -> new SimulatorCommitLog(control, Set.copyOf(fleet.getSourceCollectionNames())))
                .orElseGet(() -> new MongoCommitLog(fleet, sourceUri, database));
    }

    public TokenSource createTokenSource() {
        var issuer = new TokenIssuer(signingKey);
        return (tablet, ruleSet) -> issuer.issueToken(
                Fleet.getUserId(tablet),
                ruleSet,
                Map.of(RuleGenerator.TABLET_CLAIM, tablet),
                TokenIssuer.DEFAULT_LIFETIME);
    }

    /** Creates a commit from {@code _id} and the recorded fields of a document. */
    static Commit createCommit(long index, String collection, boolean isDeletion, BsonDocument fields) {
        return new Commit(
                index,
                collection,
                readInteger(fields, "_id"),
                isDeletion,
                (int) readInteger(fields, DocumentGenerator.OWNER_FIELD),
                (int) readInteger(fields, DocumentGenerator.VERSION_FIELD),
                (int) readInteger(fields, Memberships.TARGET_FIELD),
                readInteger(fields, WriteTags.FIELD));
    }

    private static long readInteger(BsonDocument fields, String name) {
        BsonValue value = fields.get(name);
        return value == null ? 0 : value.asNumber().longValue();
    }

    @Override
    public String toString() {
        return "Target[endpoints=%s]".formatted(endpoints);
    }
}
