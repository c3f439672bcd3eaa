package io.sentinelsync.bench.command;

import io.sentinelsync.bench.access.CommitLogRelay;
import io.sentinelsync.bench.access.MongoCommitLog;
import io.sentinelsync.bench.access.ReadOnlyServer;
import io.sentinelsync.bench.access.ReplicaSets;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.monitor.MongoCpuMeter;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The processes that a plan starts beside a MongoDB replica set. */
final class MongoCommands {
    private MongoCommands() {}

    @Command(name = "commit-log", description = "Reads MongoDB's commit order once, and serves it to all generators.")
    static final class CommitLogCommand implements Callable<Integer> {
        @Mixin
        private WorkloadOptions workloadOptions;

        @Option(names = "--source-uri", paramLabel = "URI", required = true, description = "The replica set.")
        private String sourceUri;

        @Option(names = "--database", paramLabel = "NAME", description = "Its database. Default: ${DEFAULT-VALUE}.")
        private String database = "bench";

        @Option(
                names = "--file",
                paramLabel = "FILE",
                required = true,
                description = "Is overwritten with 31 bytes for each write.")
        private Path file;

        @Mixin
        private ListenOption listen;

        @Override
        public Integer call() throws IOException, InterruptedException {
            var fleet = new Fleet(workloadOptions.readWorkloadFile().parseWorkload());
            new CommitLogRelay(
                    new MongoCommitLog(fleet, sourceUri, database),
                    fleet.getSourceCollectionNames(),
                    file,
                    listen.address);
            return waitForSignal();
        }
    }

    @Command(name = "mongodb-cpu", description = "Serves the CPU time of a mongod on this machine, by client.")
    static final class CpuCommand implements Callable<Integer> {
        @Option(
                names = "--member",
                paramLabel = "HOST:PORT",
                required = true,
                converter = AddressConverter.class,
                description = "The mongod.")
        private Address member;

        @Mixin
        private ListenOption listen;

        @Override
        public Integer call() throws InterruptedException {
            var meter = new MongoCpuMeter(member);
            new ReadOnlyServer(listen.address, query -> Json.MAPPER.writeValueAsBytes(meter.takeReading()));
            return waitForSignal();
        }
    }

    @Command(name = "mongodb-initiate", description = "Initiates a replica set once its members are running.")
    static final class InitiateCommand implements Callable<Integer> {
        @Option(names = "--name", paramLabel = "NAME", required = true, description = "The members' replSetName.")
        private String name;

        @Option(
                names = "--members",
                paramLabel = "HOST:PORT",
                split = ",",
                required = true,
                converter = AddressConverter.class,
                description = "The preferred primary, then the others.")
        private List<Address> members;

        @Override
        public Integer call() throws InterruptedException {
            ReplicaSets.initiateReplicaSet(name, members);
            return 0;
        }
    }

    static final class ListenOption {
        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                required = true,
                converter = AddressConverter.class,
                description = "An address on a private network. There is no authentication.")
        private Address address;
    }

    /** Blocks until a signal ends the process. */
    private static int waitForSignal() throws InterruptedException {
        Thread.currentThread().join();
        return 0;
    }
}
