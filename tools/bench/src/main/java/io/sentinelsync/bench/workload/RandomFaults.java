package io.sentinelsync.bench.workload;

import com.google.common.collect.Lists;
import io.sentinelsync.bench.workload.Action.Parameters;
import io.sentinelsync.bench.workload.Action.Peer;
import io.sentinelsync.bench.workload.Action.Target;
import io.sentinelsync.bench.workload.Action.TargetKind;
import io.sentinelsync.bench.workload.ActionKind.Subject;
import io.sentinelsync.simulator.RandomValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Expands {@code random_faults} into a schedule that depends only on the seed. */
final class RandomFaults {
    private static final List<ActionKind> ALL_KINDS = Stream.of(ActionKind.values())
            .filter(kind -> kind.getSubject() == Subject.NODES || kind.getSubject() == Subject.SOURCE)
            .toList();
    private static final List<TargetKind> SINGLE_NODE_TARGETS = List.of(
            TargetKind.RANDOM,
            TargetKind.MOST_CONNECTIONS,
            TargetKind.SENTINEL_WRITER,
            TargetKind.REPLICATOR_OF,
            TargetKind.STORAGE_OF);

    private final Random random;
    private final int streamCount;
    private final List<ActionKind> kinds;
    private final List<ActionKind> remainingKinds = new ArrayList<>();

    private RandomFaults(long seed, int streamCount, List<ActionKind> kinds) {
        this.random = new Random(seed);
        this.streamCount = streamCount;
        this.kinds = kinds;
    }

    /** Draws faults until the next one would not end within {@code runSeconds}. */
    static List<Action> drawSchedule(YamlValue entry, long seed, int streamCount, double runSeconds) {
        List<String> names = Lists.transform(ALL_KINDS, ActionKind::getFormatName);
        List<ActionKind> kinds = entry.readList("actions", value -> ALL_KINDS.get(value.asIndexIn(names)));
        var faults = new RandomFaults(seed, streamCount, kinds.isEmpty() ? ALL_KINDS : kinds);
        RandomValue gapSeconds = RandomValues.parse(entry.getField("gap_s"));
        RandomValue durationSeconds = RandomValues.parse(entry.getField("duration_s"));
        double overlapProbability = entry.readField(
                "overlap_probability", value -> value.asNumberWithin(0, 0.9, "a number from 0 to 0.9"), 0.0);
        if (gapSeconds.computeMean() < 0.01) {
            throw entry.getField("gap_s").createError("the mean must be at least 0.01");
        }

        List<Action> schedule = new ArrayList<>();
        double start = gapSeconds.sample(faults.random);
        double latestEnd = 0;
        while (true) {
            double duration = durationSeconds.sample(faults.random);
            if (start + duration >= runSeconds) {
                return schedule;
            }
            schedule.add(faults.drawFault(start, duration));
            latestEnd = Math.max(latestEnd, start + duration);
            start = faults.random.nextDouble() < overlapProbability
                    ? start + faults.random.nextDouble() * duration
                    : latestEnd + gapSeconds.sample(faults.random);
        }
    }

    /** Draws kinds without replacement, so that a short schedule has as many different ones as possible. */
    private Action drawFault(double atSeconds, double durationSeconds) {
        if (remainingKinds.isEmpty()) {
            remainingKinds.addAll(kinds);
        }
        ActionKind kind = remainingKinds.remove(random.nextInt(remainingKinds.size()));
        int stream = random.nextInt(streamCount);
        boolean affectsOneStream = kind == ActionKind.BLOCK_STREAM || kind == ActionKind.INVALIDATE_STREAM;
        return new Action(
                kind,
                random.nextLong(),
                atSeconds,
                durationSeconds,
                durationSeconds,
                Selector.ALL,
                new Target(drawTargetKind(kind), stream),
                affectsOneStream
                        ? List.of(stream)
                        : IntStream.range(0, streamCount).boxed().toList(),
                drawParameters(kind));
    }

    private TargetKind drawTargetKind(ActionKind kind) {
        boolean keepsDisk = kind == ActionKind.CRASH || kind == ActionKind.POWER_LOSS || kind == ActionKind.PAUSE;
        double choice = random.nextDouble();
        if (kind == ActionKind.ROLLING_RESTART || (keepsDisk && choice < 0.1)) {
            return TargetKind.ALL;
        }
        return keepsDisk && choice < 0.35 ? TargetKind.SOURCE_PRIMARY : drawElement(SINGLE_NODE_TARGETS);
    }

    private Parameters drawParameters(ActionKind kind) {
        return switch (kind) {
            case PARTITION -> {
                List<Peer> peers = new ArrayList<>(List.of(Peer.values()));
                Collections.shuffle(peers, random);
                yield new Action.Partition(
                        List.copyOf(peers.subList(0, 1 + random.nextInt(peers.size()))),
                        drawElement(List.of(Action.Direction.values())));
            }
            case SLOW_DISK -> new Action.Magnitude(drawElement(List.of(20, 200, 2000)));
            case CLOCK_OFFSET -> new Action.Magnitude(drawElement(List.of(-3600, -30, 30, 3600)));
            case DROP_SOURCE_ACK -> new Action.Magnitude(random.nextDouble(0.05, 1));
            case CLOSE_CURSORS -> new Action.Magnitude(random.nextInt(500));
            case DAMAGE_SENTINEL -> new Action.SentinelDamage(drawElement(List.of(Action.DamageMode.values())));
            default -> new Action.NoParameters();
        };
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
