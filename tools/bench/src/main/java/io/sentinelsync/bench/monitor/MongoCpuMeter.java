package io.sentinelsync.bench.monitor;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.mongodb.client.MongoClient;
import io.sentinelsync.bench.access.ReplicaSets;
import io.sentinelsync.core.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;

/**
 * Splits the CPU time of a mongod on this Linux machine by the {@code appName} of its clients. The server runs each
 * connection on a thread of its own, named after the connection's ID, so /proc has the time of each. Thread-safe.
 */
public final class MongoCpuMeter implements AutoCloseable {
    /** Stands for the server's own threads, clients without a name, and a connection's time after its last reading. */
    static final String OTHER_CLIENTS = "other";

    private static final double TICKS_PER_SECOND = 100;

    /** Captures the thread's name, user time and system time, which are fields 2, 14 and 15 of proc_pid_stat(5). */
    private static final Pattern STAT = Pattern.compile("\\((.*)\\)(?: \\S+){11} (\\d+) (\\d+) ");

    private static final Pattern CONNECTION_THREAD = Pattern.compile("conn\\d+");

    /**
     * Totals since the server started.
     *
     * @param writeCount the insertions, updates and deletions that it executed as the primary
     */
    public record Reading(long pid, long writeCount, Map<String, Double> cpuSecondsByClient) {}

    private record ThreadTime(String name, long ticks) {}

    private final MongoClient client;

    @GuardedBy("this")
    private final Map<String, String> clientsByThread = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, Long> countedTicksByThread = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, Long> ticksByClient = new HashMap<>();

    @GuardedBy("this")
    private long pid;

    public MongoCpuMeter(Address member) {
        client = ReplicaSets.connectToMember(member, "bench-mongodb-cpu");
    }

    public synchronized Reading takeReading() throws IOException {
        BsonDocument status =
                client.getDatabase("admin").runCommand(BsonDocument.parse("{serverStatus: 1}"), BsonDocument.class);
        if (pid != status.getNumber("pid").longValue()) {
            pid = status.getNumber("pid").longValue();
            List.of(clientsByThread, countedTicksByThread, ticksByClient).forEach(Map::clear);
        }
        Path process = Path.of("/proc", Long.toString(pid));
        Map<String, Long> ticksByThread = MoreFiles.listFiles(process.resolve("task")).stream()
                .flatMap(thread -> readTime(thread).stream())
                .filter(time -> CONNECTION_THREAD.matcher(time.name()).matches())
                .collect(Collectors.toMap(ThreadTime::name, ThreadTime::ticks, Math::max));
        long totalTicks = readTime(process).orElseThrow().ticks();
        countConnections(ticksByThread);

        Map<String, Double> seconds =
                new TreeMap<>(Maps.transformValues(ticksByClient, ticks -> ticks / TICKS_PER_SECOND));
        long countedTicks =
                ticksByClient.values().stream().mapToLong(Long::longValue).sum();
        seconds.merge(OTHER_CLIENTS, (totalTicks - countedTicks) / TICKS_PER_SECOND, Double::sum);
        long writeCount = Stream.of("insert", "update", "delete")
                .mapToLong(operation ->
                        status.getDocument("opcounters").getNumber(operation).longValue())
                .sum();
        return new Reading(pid, writeCount, seconds);
    }

    @GuardedBy("this")
    private void countConnections(Map<String, Long> ticksByThread) {
        if (!clientsByThread.keySet().containsAll(ticksByThread.keySet())) {
            readClientNames();
        }
        clientsByThread.keySet().retainAll(ticksByThread.keySet());
        countedTicksByThread.keySet().retainAll(ticksByThread.keySet());
        for (Map.Entry<String, String> connection : clientsByThread.entrySet()) {
            long ticks = ticksByThread.getOrDefault(connection.getKey(), 0L);
            Long countedTicks = countedTicksByThread.put(connection.getKey(), ticks);
            ticksByClient.merge(connection.getValue(), ticks - Objects.requireNonNullElse(countedTicks, 0L), Long::sum);
        }
    }

    @GuardedBy("this")
    private void readClientNames() {
        List<BsonDocument> pipeline = Stream.of(
                        "{$currentOp: {allUsers: true, idleConnections: true}}",
                        "{$match: {clientMetadata: {$exists: true}}}",
                        "{$project: {desc: 1, appName: 1}}")
                .map(BsonDocument::parse)
                .toList();
        for (Document connection : client.getDatabase("admin").aggregate(pipeline)) {
            clientsByThread.put(connection.getString("desc"), connection.get("appName", OTHER_CLIENTS));
        }
    }

    /** Returns empty if the thread or process has ended. */
    private static Optional<ThreadTime> readTime(Path directory) {
        try {
            return STAT.matcher(Files.readString(directory.resolve("stat")))
                    .results()
                    .findFirst()
                    .map(stat -> new ThreadTime(
                            stat.group(1), Long.parseLong(stat.group(2)) + Long.parseLong(stat.group(3))));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
