package io.sentinelsync.bench.access;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;

/** Administers MongoDB replica sets. */
public final class ReplicaSets {
    private static final double TIMEOUT_SECONDS = 600;
    private static final int ALREADY_INITIALIZED_CODE = 23;

    private ReplicaSets() {}

    /** Returns a client of one member, whatever its state. */
    public static MongoClient connectToMember(Address member, String applicationName) {
        return Target.connectToSource("mongodb://%s/?directConnection=true".formatted(member), applicationName);
    }

    /** Initiates a replica set whose first member is the preferred primary, once all members are running. */
    public static void initiateReplicaSet(String name, List<Address> members) throws InterruptedException {
        List<Document> memberConfigs = IntStream.range(0, members.size())
                .mapToObj(index -> new Document("_id", index)
                        .append("host", members.get(index).toString())
                        .append("priority", index == 0 ? 2 : 1))
                .toList();
        var command = new Document("replSetInitiate", new Document("_id", name).append("members", memberConfigs));
        long deadlineMicros = EpochClock.getMicros() + EpochClock.toMicros(TIMEOUT_SECONDS);
        try (MongoClient client = connectToMember(members.get(0), Target.APPLICATION_NAME)) {
            while (true) {
                try {
                    client.getDatabase("admin").runCommand(command);
                    return;
                } catch (MongoException e) {
                    if (e.getCode() == ALREADY_INITIALIZED_CODE) {
                        return;
                    }
                    if (EpochClock.getMicros() > deadlineMicros) {
                        throw new ServiceException(
                                BenchError.BENCH_SETUP_FAILED,
                                "Cannot initiate a replica set of members=%s: %s".formatted(members, e.getMessage()),
                                e);
                    }
                    EpochClock.sleepSeconds(0.5);
                }
            }
        }
    }
}
