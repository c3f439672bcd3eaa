package io.sentinelsync.raft;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A small Raft with delayed and lost messages and faulty disks, whose members restart through the production rule. */
final class RestartModel {
    /** {@code maxFaultyDisks} bounds the members that have lost data and not yet caught up. */
    record Scenario(int memberCount, int maxFaultyDisks, boolean allowsBareMajority, boolean appliesRule) {}

    private record Entry(long term, int payload) {}

    private record Disk(long term, int votedFor, List<Entry> log, EntryId catchUpTarget) {
        static final Disk EMPTY = new Disk(0, -1, List.of(), EntryId.NONE);
    }

    boolean lostCommittedEntry;
    boolean lostSilently;

    private final Scenario scenario;
    private final Random random;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Member> voters = new ArrayList<>();
    private final List<Runnable> messages = new ArrayList<>();
    private List<Entry> committed = List.of();
    private boolean resumedUnverified;

    RestartModel(Scenario scenario, long seed) {
        this.scenario = scenario;
        random = new Random(seed);
        for (int id = 0; id < scenario.memberCount; id++) {
            nodes.add(new Node(id));
            voters.add(new Member(new NodeId("n" + id), new Address("model", id)));
        }
    }

    void runWithFaults(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            Node node = nodes.get(random.nextInt(nodes.size()));
            int choice = random.nextInt(100);
            if (choice < 3) {
                node.restartProcess();
            } else if (choice < 25 || messages.isEmpty()) {
                node.takeStep();
            } else {
                Runnable message = messages.remove(random.nextInt(messages.size()));
                if (choice >= 40) {
                    message.run();
                }
            }
        }
    }

    /** Returns whether the group commits a further entry once every message is delivered. */
    boolean commitsWithoutFaults() {
        List<Entry> before = committed;
        for (int step = 0; step < 1000 && committed.equals(before); step++) {
            nodes.get(random.nextInt(nodes.size())).takeStep();
            while (!messages.isEmpty()) {
                messages.remove(0).run();
            }
        }
        return !committed.equals(before);
    }

    private void recordCommit(List<Entry> log) {
        int sharedLength = Math.min(log.size(), committed.size());
        boolean conflicts = !log.subList(0, sharedLength).equals(committed.subList(0, sharedLength));
        lostCommittedEntry |= conflicts;
        lostSilently |= conflicts && !resumedUnverified;
        if (conflicts || log.size() > committed.size()) {
            committed = log;
        }
    }

    private final class Node {
        private final int id;
        private final List<Disk> backups = new ArrayList<>(List.of(Disk.EMPTY));
        private final Map<NodeId, MemberReport> reports = new TreeMap<>();
        private Disk disk = Disk.EMPTY;
        private EntryId minElectableEntry = EntryId.NONE;
        private boolean started = true;
        private boolean leading;
        private boolean faulty;
        private int incarnation;

        Node(int id) {
            this.id = id;
        }

        void restartProcess() {
            nodes.forEach(node -> node.faulty &= !node.isCaughtUp());
            if (random.nextBoolean()
                    && nodes.stream().filter(node -> node.faulty).count() < scenario.maxFaultyDisks) {
                disk = backups.get(random.nextBoolean() ? 0 : random.nextInt(backups.size()));
                faulty = true;
            }
            incarnation++;
            leading = false;
            started = !scenario.appliesRule;
            minElectableEntry = EntryId.NONE;
            reports.clear();
        }

        void takeStep() {
            backups.add(disk);
            if (!isCaughtUp()) {
                compareLogs();
            } else if (leading) {
                appendEntry(() -> {});
            } else if (random.nextInt(4) == 0) {
                startElection();
            }
        }

        private void compareLogs() {
            var evidence = new RestartRule.Evidence(0, scenario.allowsBareMajority, false);
            RestartRule.Decision decision = RestartRule.decideRestart(createReport(false), reports.values(), evidence);
            if (decision.allowsStart() && started) {
                if (decision.best().lastEntry().precedes(minElectableEntry)) {
                    resumedUnverified = true;
                    minElectableEntry = decision.best().lastEntry();
                }
            } else if (decision.allowsStart()) {
                resumedUnverified |= decision.verdict() != RestartRule.Verdict.RESUME;
                minElectableEntry = decision.best().lastEntry();
                disk = new Disk(
                        decision.term(), id, disk.log, disk.log.isEmpty() ? minElectableEntry : disk.catchUpTarget);
                started = true;
                reports.clear();
                incarnation++;
                return;
            }
            boolean requestNoOp = !started;
            callOthers((other, respond) -> {
                Consumer<MemberReport> sendReport = report -> respond.accept(() -> reports.put(report.id(), report));
                sendReport.accept(other.createReport(false));
                if (other.leading && requestNoOp) {
                    other.appendEntry(() -> sendReport.accept(other.createReport(true)));
                }
            });
        }

        private void startElection() {
            long term = disk.term + 1;
            EntryId lastEntry = getLastEntry();
            disk = new Disk(term, id, disk.log, disk.catchUpTarget);
            Runnable countVote = createQuorumCounter(term, () -> leading = true);
            callOthers((other, respond) -> {
                if (!lastEntry.precedes(other.minElectableEntry)
                        && other.acceptTerm(term)
                        && other.disk.votedFor < 0
                        && !lastEntry.precedes(other.getLastEntry())) {
                    other.disk = new Disk(term, id, other.disk.log, other.disk.catchUpTarget);
                    respond.accept(countVote);
                }
            });
        }

        private void appendEntry(Runnable onCommit) {
            long term = disk.term;
            List<Entry> log = Stream.concat(disk.log.stream(), Stream.of(new Entry(term, random.nextInt())))
                    .toList();
            disk = new Disk(term, id, log, disk.catchUpTarget);
            Runnable countAcknowledgement = createQuorumCounter(term, () -> {
                recordCommit(log);
                onCommit.run();
            });
            callOthers((other, respond) -> {
                if (other.acceptTerm(term)) {
                    if (Collections.indexOfSubList(other.disk.log, log) != 0) {
                        other.disk = new Disk(term, other.disk.votedFor, log, other.disk.catchUpTarget);
                    }
                    respond.accept(countAcknowledgement);
                }
            });
        }

        private Runnable createQuorumCounter(long term, Runnable onQuorum) {
            var count = new AtomicInteger(1);
            return () -> {
                if (count.incrementAndGet() == nodes.size() / 2 + 1 && disk.term == term) {
                    onQuorum.run();
                }
            };
        }

        /** Requests survive a restart of either side; a response reaches only the process that sent the request. */
        private void callOthers(BiConsumer<Node, Consumer<Runnable>> handler) {
            int caller = incarnation;
            Consumer<Runnable> respond = response -> messages.add(() -> {
                if (caller == incarnation) {
                    response.run();
                }
            });
            nodes.stream()
                    .filter(other -> other.id != id)
                    .forEach(other -> messages.add(() -> {
                        handler.accept(other, respond);
                        long term = other.disk.term;
                        if (other.started && term > disk.term) {
                            respond.accept(() -> acceptTerm(term));
                        }
                    }));
        }

        private boolean acceptTerm(long term) {
            if (started && term > disk.term) {
                disk = new Disk(term, -1, disk.log, disk.catchUpTarget);
                leading = false;
            }
            return started && term == disk.term;
        }

        private MemberReport createReport(boolean noOpCommitted) {
            boolean intact =
                    isCaughtUp() || (!disk.log.isEmpty() && !getLastEntry().precedes(disk.catchUpTarget));
            return new MemberReport(
                    voters.get(id).id(),
                    isCaughtUp(),
                    intact,
                    true,
                    0,
                    disk.term,
                    getLastEntry(),
                    0,
                    voters,
                    noOpCommitted);
        }

        private boolean isCaughtUp() {
            return started && !getLastEntry().precedes(minElectableEntry);
        }

        private EntryId getLastEntry() {
            return disk.log.isEmpty()
                    ? EntryId.NONE
                    : new EntryId(Iterables.getLast(disk.log).term, disk.log.size() - 1);
        }
    }
}
