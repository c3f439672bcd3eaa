package io.sentinelsync.source;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * A sharded MongoDB with access control, for tests: a config server, the source shards {@code shard0} and {@code shard1}, and two
 * mongos. The application uses the first mongos and the service the second, so neither learns the other's cluster time.
 */
public final class ShardedMongo implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final Path directory;
    private final Path keyFile;
    private final List<MongoServer> servers = new CopyOnWriteArrayList<>();
    private final Map<String, List<MongoServer>> membersBySet = new ConcurrentHashMap<>();
    private final List<MongoServer> routers = new ArrayList<>();
    private MongoClient application;

    private ShardedMongo(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        keyFile = Files.writeString(directory.resolve("key"), "shardedclusterkey");
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
    }

    /** {@code memberCounts} has the size of each source shard. Only the first two are added, and {@link #addShard} adds another. */
    public static ShardedMongo start(Path directory, int... memberCounts) throws IOException {
        var cluster = new ShardedMongo(directory);
        try {
            cluster.startServers(memberCounts);
            return cluster;
        } catch (RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    /** Returns a client of the first mongos that has every privilege and writes with majority write concern. */
    public MongoClient getApplication() {
        return application;
    }

    public List<MongoServer> getRouters() {
        return routers;
    }

    public List<MongoServer> getMembers(String shard) {
        return membersBySet.get(shard);
    }

    /** Creates a user of {@code database} with only the privileges that the service needs, and returns its URI on the second mongos. */
    public String createServiceUser(String database) {
        return createUser(
                database,
                "{role: 'readWrite', db: '%1$s'}, {role: 'dbAdmin', db: '%1$s'}, 'shardedSource'".formatted(database));
    }

    /** Returns the user's URI on the second mongos. */
    public String createUser(String name, String rolesJson) {
        runAdminCommand("{createUser: '%s', pwd: 'secret', roles: [%s], mechanisms: ['SCRAM-SHA-1']}"
                .formatted(name, rolesJson));
        return "mongodb://%s:secret@%s/?authSource=admin"
                .formatted(name, routers.get(1).getAddress());
    }

    public BsonDocument runAdminCommand(String json) {
        return application.getDatabase("admin").runCommand(BsonDocument.parse(json), BsonDocument.class);
    }

    /** Repeats a command that a failover or another change of the cluster can interrupt. */
    public void retryAdminCommand(String json) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(MongoException.class)
                .untilAsserted(() -> runAdminCommand(json));
    }

    /** Creates {@code database} with its unsharded collections, such as the sentinel's, on {@code shard0}. */
    public void createDatabase(String database) {
        runAdminCommand("{enableSharding: '%s', primaryShard: 'shard0'}".formatted(database));
    }

    /** Creates a collection with post-images whose documents are on {@code shard0} while {@code field} is below 1, and otherwise on {@code shard1}. */
    public MongoCollection<BsonDocument> createShardedCollection(String database, String name, String field) {
        application
                .getDatabase(database)
                .runCommand(BsonDocument.parse(
                        "{create: '%s', changeStreamPreAndPostImages: {enabled: true}}".formatted(name)));
        shardCollection(database, name, field);
        return application.getDatabase(database).getCollection(name, BsonDocument.class);
    }

    /** Like {@link #createShardedCollection}, for a collection that exists. */
    public void shardCollection(String database, String name, String field) {
        application.getDatabase(database).getCollection(name).createIndex(new BsonDocument(field, new BsonInt32(1)));
        String namespace = database + "." + name;
        runAdminCommand("{shardCollection: '%s', key: {'%s': 1}}".formatted(namespace, field));
        runAdminCommand("{split: '%s', middle: {'%s': 1}}".formatted(namespace, field));
        moveChunk(namespace, "{'%s': 1}".formatted(field), "shard1");
    }

    public void moveChunk(String namespace, String shardKeyJson, String shard) {
        retryAdminCommand("{moveChunk: '%s', find: %s, to: '%s', _waitForDelete: true}"
                .formatted(namespace, shardKeyJson, shard));
    }

    public void addShard(String shard) {
        retryAdminCommand("{addShard: '%s', name: '%s'}".formatted(getSetAddress(shard), shard));
    }

    /** Removes a source shard that has no chunks. Its processes keep running. */
    public void removeShard(String shard) {
        await().atMost(TIMEOUT)
                .until(() -> runAdminCommand("{removeShard: '%s'}".formatted(shard))
                        .getString("state")
                        .getValue()
                        .equals("completed"));
    }

    /** Makes a running {@code member} the primary of its source shard. */
    public void electMember(MongoServer member) {
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(MongoException.class)
                .untilAsserted(() -> member.runAdminCommand("{replSetStepUp: 1}"));
        member.waitUntilHelloHas("isWritablePrimary");
    }

    /** Like {@link #electMember}, after a crash of the primary: only a member with the latest writes can win. */
    public void electAnyMember(List<MongoServer> members) {
        Iterator<MongoServer> candidates = Iterators.cycle(members);
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(MongoException.class)
                .untilAsserted(() -> candidates.next().runAdminCommand("{replSetStepUp: 1}"));
    }

    @Override
    public void close() {
        if (application != null) {
            application.close();
        }
        servers.forEach(MongoServer::close);
    }

    private void startServers(int[] memberCounts) {
        // Each process takes seconds to start, so each has its own thread.
        Executor executor = task -> new Thread(task).start();
        List<CompletableFuture<?>> shardStarts = IntStream.range(0, memberCounts.length)
                .<CompletableFuture<?>>mapToObj(index -> CompletableFuture.runAsync(
                        () -> startReplicaSet("shard" + index, "--shardsvr", memberCounts[index], executor), executor))
                .toList();
        try {
            startReplicaSet("config", "--configsvr", 1, executor);
            routers.addAll(startInParallel(
                    2,
                    executor,
                    index ->
                            startServer("router" + index, List.of("mongos", "--configdb=" + getSetAddress("config")))));
        } finally {
            shardStarts.forEach(CompletableFuture::join);
        }
        routers.get(0)
                .runAdminCommand("{createUser: 'root', pwd: 'secret', roles: ['root'], mechanisms: ['SCRAM-SHA-1']}");
        application = MongoClients.create(
                "mongodb://root:secret@%s/?w=majority".formatted(routers.get(0).getAddress()));
        addShard("shard0");
        addShard("shard1");
        runAdminCommand("{balancerStop: 1}");
        runAdminCommand("""
                {createRole: 'shardedSource', roles: [], privileges: [
                  {resource: {cluster: true}, actions: ['appendOplogNote', 'inprog']},
                  {resource: {db: '', collection: ''}, actions: ['changeStream', 'find']},
                  {resource: {db: 'config', collection: 'collections'}, actions: ['find']},
                  {resource: {db: 'config', collection: 'shards'}, actions: ['find']}]}
                """);
    }

    /** The first member becomes the primary, and stays so until a test elects another. */
    private void startReplicaSet(String name, String roleOption, int memberCount, Executor executor) {
        List<MongoServer> members = startInParallel(
                memberCount,
                executor,
                index -> startServer(
                        name + "-" + index,
                        List.of(
                                "mongod",
                                roleOption,
                                "--replSet=" + name,
                                "--dbpath=" + directory.resolve(name + "-" + index),
                                "--oplogSize=200",
                                "--wiredTigerCacheSizeGB=0.5",
                                "--wiredTigerEngineConfigString=log=(file_max=20MB,prealloc=false)",
                                // A linearizable read on a replica set of one member waits for this interval.
                                "--journalCommitInterval=" + (name.equals("config") ? 2 : 100),
                                "--setParameter=orphanCleanupDelaySecs=0",
                                "--setParameter=reshardingMinimumOperationDurationMillis=0")));
        membersBySet.put(name, members);
        String memberList = IntStream.range(0, memberCount)
                .mapToObj(index -> "{_id: %d, host: '%s'}"
                        .formatted(index, members.get(index).getAddress()))
                .collect(Collectors.joining(", "));
        members.get(0)
                .runAdminCommand(
                        "{replSetInitiate: {_id: '%s', configsvr: %b, members: [%s], settings: {electionTimeoutMillis: 600000, heartbeatIntervalMillis: 200}}}"
                                .formatted(name, name.equals("config"), memberList));
        if (memberCount > 1) {
            members.subList(1, memberCount).forEach(member -> member.waitUntilHelloHas("secondary"));
            electMember(members.get(0));
        }
        members.get(0).waitUntilHelloHas("isWritablePrimary");
    }

    private static List<MongoServer> startInParallel(int count, Executor executor, IntFunction<MongoServer> starter) {
        List<CompletableFuture<MongoServer>> starts = IntStream.range(0, count)
                .mapToObj(index -> CompletableFuture.supplyAsync(() -> starter.apply(index), executor))
                .toList();
        CompletableFuture.allOf(starts.toArray(CompletableFuture<?>[]::new)).join();
        return starts.stream().map(CompletableFuture::join).toList();
    }

    private MongoServer startServer(String name, List<String> programAndOptions) {
        List<String> options = new ArrayList<>(programAndOptions);
        options.addAll(List.of("--setParameter=diagnosticDataCollectionEnabled=false", "--quiet", "--slowms=10000"));
        try {
            MongoServer server = MongoServer.startWithKeyFile(directory.resolve(name), keyFile, options);
            servers.add(server);
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String getSetAddress(String name) {
        return membersBySet.get(name).stream()
                .map(MongoServer::getAddress)
                .collect(Collectors.joining(",", name + "/", ""));
    }
}
