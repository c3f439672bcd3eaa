package io.sentinelsync.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** A MongoDB process on a free loopback port, for tests. The programs are found on PATH. */
public final class MongoServer implements AutoCloseable {
    private static final String REPLICA_SET = "rs0";

    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

    private final Path logFile;
    private final List<String> command;
    private final int port;
    private final MongoClient client;
    private final Thread shutdownHook = new Thread(this::killProcess);
    private volatile Process process;

    private MongoServer(Path directory, List<String> programAndOptions) throws IOException {
        this(directory, programAndOptions, "");
    }

    /** {@code credentials} precede the host in the URI of {@link #getClient}. */
    private MongoServer(Path directory, List<String> programAndOptions, String credentials) throws IOException {
        Files.createDirectories(directory);
        port = FreePorts.allocatePort();
        logFile = directory.resolve("server.log");
        command = new ArrayList<>(programAndOptions);
        command.addAll(List.of(
                "--bind_ip=127.0.0.1", "--port=" + port, "--nounixsocket", "--setParameter=enableTestCommands=1"));
        client = MongoClients.create(MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString(
                        "mongodb://%s%s/?directConnection=true&authSource=admin".formatted(credentials, getAddress())))
                .applyToServerSettings(server -> server.minHeartbeatFrequency(50, MILLISECONDS))
                .applyToClusterSettings(cluster -> cluster.serverSelectionTimeout(5, SECONDS))
                .build());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        startProcess();
    }

    /** Starts a replica set of one member and returns when it accepts writes. */
    public static MongoServer startReplicaSet(Path directory, String... extraOptions) throws IOException {
        List<String> options = listMemberOptions(directory);
        options.addAll(List.of(extraOptions));
        var server = new MongoServer(directory, options);
        server.initiateReplicaSet();
        return server;
    }

    /** Kills this only member, and starts a new replica set on the empty {@code directory} at the same address. */
    public void rebuildReplicaSet(Path directory) throws IOException {
        killProcess();
        Files.createDirectories(directory);
        command.replaceAll(option -> option.startsWith("--dbpath=") ? "--dbpath=" + directory : option);
        startProcess();
        initiateReplicaSet();
    }

    /** Starts a member that never becomes the primary, adds it to this primary's set, and returns when it serves reads. */
    public MongoServer startSecondary(Path directory) throws IOException {
        var secondary = new MongoServer(directory, listMemberOptions(directory));
        BsonDocument config = runAdminCommand("{replSetGetConfig: 1}").getDocument("config");
        BsonArray members = config.getArray("members");
        members.add(BsonDocument.parse(
                "{_id: %d, host: '%s', priority: 0, votes: 0}".formatted(members.size(), secondary.getAddress())));
        // Otherwise a secondary may replicate from another one, and a test that pauses that one pauses both.
        secondary.forceSyncSource(this);
        config.put("version", new BsonInt32(config.getNumber("version").intValue() + 1));
        client.getDatabase("admin").runCommand(new BsonDocument("replSetReconfig", config));
        secondary.waitUntilHelloHas("secondary");
        return secondary;
    }

    /** Starts a process of a cluster with access control. Its client authenticates as the cluster's own user. */
    static MongoServer startWithKeyFile(Path directory, Path keyFile, List<String> programAndOptions)
            throws IOException {
        List<String> options = new ArrayList<>(programAndOptions);
        options.add("--keyFile=" + keyFile);
        return new MongoServer(directory, options, "__system:%s@".formatted(Files.readString(keyFile)));
    }

    /** Returns {@code host:port}. */
    public String getAddress() {
        return "127.0.0.1:" + port;
    }

    public String getUri() {
        return "mongodb://" + getAddress() + (command.contains("mongod") ? "/?replicaSet=" + REPLICA_SET : "/");
    }

    /** Returns a client that is closed with this server. */
    public MongoClient getClient() {
        return client;
    }

    /** Creates a collection with post-images. */
    public MongoCollection<BsonDocument> createCollection(String database, String name) {
        runPostImagesCommand("create", database, name);
        return getCollection(database, name);
    }

    public void enablePostImages(String database, String name) {
        runPostImagesCommand("collMod", database, name);
    }

    public MongoCollection<BsonDocument> getCollection(String database, String name) {
        return client.getDatabase(database).getCollection(name, BsonDocument.class);
    }

    public BsonDocument runAdminCommand(String json) {
        return client.getDatabase("admin").runCommand(BsonDocument.parse(json), BsonDocument.class);
    }

    /** Writes enough to {@code database} that skipping it takes minutes while {@link #setOplogScanSlow} applies. */
    public void writeSlowBacklog(String database) {
        // MongoDB 8 would log hundreds of inserts as one oplog entry.
        int batchSize = runAdminCommand("{setParameter: 1, internalInsertMaxBatchSize: 1}")
                .getNumber("was")
                .intValue();
        getCollection(database, "backlog")
                .insertMany(Stream.generate(BsonDocument::new).limit(10_000).toList());
        runAdminCommand("{setParameter: 1, internalInsertMaxBatchSize: %d}".formatted(batchSize));
    }

    /** Makes every scan yield after each entry and wait there for 20 ms, as if the oplog were far longer. */
    public void setOplogScanSlow(boolean isSlow) {
        runAdminCommand("{setParameter: 1, internalQueryExecYieldIterations: %d}".formatted(isSlow ? 1 : 1000));
        runAdminCommand(
                "{configureFailPoint: 'setYieldAllLocksWait', mode: '%s', data: {namespace: 'local.oplog.rs', waitForMillis: 20}}"
                        .formatted(isSlow ? "alwaysOn" : "off"));
    }

    /** Stops or resumes this secondary's replication. It keeps answering commands meanwhile. */
    public void setReplicationPaused(boolean isPaused) {
        runAdminCommand("{configureFailPoint: 'rsSyncApplyStop', mode: '%s'}".formatted(isPaused ? "alwaysOn" : "off"));
    }

    /** Makes this secondary replicate from {@code upstream} until the next call, and returns when it does. */
    public void switchSyncSource(MongoServer upstream) {
        forceSyncSource(upstream);
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            String current = runAdminCommand("{replSetGetStatus: 1}")
                    .getString("syncSourceHost")
                    .getValue();
            if (!current.isEmpty() && !current.equals(upstream.getAddress())) {
                runAdminCommand("{replSetSyncFrom: '%s'}".formatted(upstream.getAddress()));
            }
            return current.equals(upstream.getAddress());
        });
    }

    private void forceSyncSource(MongoServer upstream) {
        runAdminCommand("{configureFailPoint: 'forceSyncSourceCandidate', mode: 'alwaysOn', data: {hostAndPort: '%s'}}"
                .formatted(upstream.getAddress()));
    }

    /** Returns whether this server has a change cursor of {@code shardId} on {@code database}. */
    public boolean hasCursor(String database, ShardId shardId) {
        List<BsonDocument> pipeline = List.of(
                BsonDocument.parse("{$currentOp: {idleCursors: true}}"),
                BsonDocument.parse(
                        "{$match: {'cursor.originatingCommand.comment': '%s', 'cursor.originatingCommand.$db': '%s'}}"
                                .formatted(shardId, database)));
        return client.getDatabase("admin").aggregate(pipeline).first() != null;
    }

    /** Counts the running getMore commands on {@code database} that have yielded at least {@code minYieldCount} times. */
    public int countRunningScans(String database, int minYieldCount) {
        return runAdminCommand("{currentOp: 1, op: 'getmore', ns: {$regex: '^%s[.]'}, numYields: {$gte: %d}}"
                        .formatted(database, minYieldCount))
                .getArray("inprog")
                .size();
    }

    /** Counts those of {@link #countRunningScans} whose cursors were opened with {@code comment}. */
    public int countRunningScans(String database, String comment, int minYieldCount) {
        return runAdminCommand(
                        "{currentOp: 1, op: 'getmore', ns: {$regex: '^%s[.]'}, 'cursor.originatingCommand.comment': '%s', numYields: {$gte: %d}}"
                                .formatted(database, comment, minYieldCount))
                .getArray("inprog")
                .size();
    }

    /** Kills the process, starts it on the same data and port, and returns when it accepts writes. */
    public void restartProcess(String... addedOptions) throws IOException {
        killProcess();
        command.addAll(List.of(addedOptions));
        startProcess();
        waitUntilHelloHas("isWritablePrimary");
    }

    public void restartWithoutOption(String option) throws IOException {
        command.remove(option);
        restartProcess();
    }

    /** Returns after a clean shutdown, so that the next start replays no oplog. */
    public void stopProcess() {
        process.destroy();
        process.onExit().join();
    }

    public void killProcess() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    @Override
    public void close() {
        client.close();
        killProcess();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private static List<String> listMemberOptions(Path directory) {
        return new ArrayList<>(List.of(
                "mongod",
                "--dbpath=" + directory,
                "--replSet=" + REPLICA_SET,
                "--oplogSize=1024",
                // With 2 GB, the server can refuse the largest transaction of the tests as too large for its cache.
                "--wiredTigerCacheSizeGB=4"));
    }

    private void initiateReplicaSet() {
        runAdminCommand(
                "{replSetInitiate: {_id: '%s', members: [{_id: 0, host: '%s'}]}}".formatted(REPLICA_SET, getAddress()));
        waitUntilHelloHas("isWritablePrimary");
    }

    /** Starts the killed process on the same data and port, and returns when it answers. */
    public void startProcess() throws IOException {
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
        waitUntilHelloHas("ok");
    }

    void waitUntilHelloHas(String field) {
        await().atMost(START_TIMEOUT)
                .failFast(() -> assertThat(process.isAlive())
                        .withFailMessage(() -> command + " exited:\n" + readLog())
                        .isTrue())
                .ignoreExceptionsInstanceOf(MongoException.class)
                .until(() ->
                        !BsonBoolean.FALSE.equals(runAdminCommand("{hello: 1}").get(field)));
    }

    private String readLog() {
        try {
            return Files.readString(logFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runPostImagesCommand(String commandName, String database, String name) {
        client.getDatabase(database)
                .runCommand(new BsonDocument(commandName, new BsonString(name))
                        .append("changeStreamPreAndPostImages", new BsonDocument("enabled", BsonBoolean.TRUE)));
    }
}
