package io.sentinelsync.bench.workload;

import com.google.common.base.Splitter;
import io.sentinelsync.bench.workload.Action.Parameters;
import io.sentinelsync.bench.workload.Action.Target;
import io.sentinelsync.bench.workload.Action.TargetKind;
import io.sentinelsync.bench.workload.Workload.CloseMode;
import io.sentinelsync.bench.workload.Workload.Link;
import io.sentinelsync.bench.workload.Workload.StreamSpec;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Parses the entries of {@code preload}, {@code events} and {@code faults}. */
final class ActionParser {
    private final Scaling scaling;
    private final LoadParser loadParser;
    private final List<StreamSpec> streams;
    private final List<String> streamNames;
    private final Function<YamlValue, Link> resolveLink;

    ActionParser(
            Scaling scaling, LoadParser loadParser, List<StreamSpec> streams, Function<YamlValue, Link> resolveLink) {
        this.scaling = scaling;
        this.loadParser = loadParser;
        this.streams = streams;
        this.streamNames = streams.stream().map(StreamSpec::name).toList();
        this.resolveLink = resolveLink;
    }

    Action parsePreloadAction(YamlValue entry) {
        return parseAction(entry, 0, TimeCompression.NONE);
    }

    Action parseTimedAction(YamlValue entry) {
        return parseAction(entry, entry.getField("at_s").asNumber(), scaling.time());
    }

    private Action parseAction(YamlValue entry, double atSeconds, TimeCompression time) {
        ActionKind kind = entry.getField("action").asEnum(ActionKind.class);
        double durationSeconds = entry.readField(
                "restart_after_s",
                YamlValue::asNumber,
                entry.readField("duration_s", YamlValue::asNumber, Double.POSITIVE_INFINITY));
        boolean isDisconnect = kind == ActionKind.DISCONNECT;
        if (isDisconnect
                && Double.isInfinite(durationSeconds)
                && entry.findField("reconnect_over_s").isPresent()) {
            durationSeconds = 0;
        }
        double overSeconds = entry.readField(isDisconnect ? "reconnect_over_s" : "over_s", YamlValue::asNumber, 0.0);
        double overStartSeconds = isDisconnect && overSeconds > 0 ? atSeconds + durationSeconds : atSeconds;
        return new Action(
                kind,
                loadParser.deriveSeed(entry),
                time.compressTime(atSeconds),
                time.compressDuration(atSeconds, durationSeconds),
                time.compressDuration(overStartSeconds, overSeconds),
                loadParser.parseSelector(entry),
                entry.readField(
                        "target",
                        this::parseTarget,
                        new Target(kind == ActionKind.ROLLING_RESTART ? TargetKind.ALL : TargetKind.RANDOM, -1)),
                entry.readField(
                        "streams",
                        value -> value.asIndexesIn(streamNames),
                        IntStream.range(0, streams.size()).boxed().toList()),
                parseParameters(kind, entry));
    }

    private Target parseTarget(YamlValue value) {
        List<String> parts = Splitter.on(':').limit(2).trimResults().splitToList(value.asText());
        TargetKind kind = value.findConstant(parts.get(0), TargetKind.class);
        boolean needsStream = kind == TargetKind.REPLICATOR_OF || kind == TargetKind.STORAGE_OF;
        if (needsStream != (parts.size() == 2)) {
            throw value.createMismatchError(kind.getFormatName() + (needsStream ? ":STREAM" : ""));
        }
        return new Target(kind, needsStream ? value.findIndex(parts.get(1), streamNames) : -1);
    }

    private Parameters parseParameters(ActionKind kind, YamlValue entry) {
        return switch (kind) {
            case BULK_WRITE -> {
                WritePattern pattern = loadParser.parseWritePattern(entry);
                yield new Action.BulkWrite(
                        Math.round(entry.getField("count").asCount() * loadParser.getScaleFactor(pattern)), pattern);
            }
            case DISCONNECT ->
                new Action.Disconnection(entry.findField("close_mode")
                        .map(value -> value.asEnum(CloseMode.class))
                        .orElse(null));
            case SET_LINK -> new Action.LinkChange(resolveLink.apply(entry.getField("link")));
            case CHANGE_MEMBERSHIP ->
                new Action.MembershipChange(
                        entry.getField("scope").asIndexIn(List.of("crew", "region")) == 0
                                ? OwnerScope.CREW
                                : OwnerScope.REGION,
                        entry.readField("destination_regions", LoadParser::parseRegions, Interval.ALL_REGIONS));
            case CUTOVER -> parseCutover(entry);
            case PARTITION ->
                new Action.Partition(
                        entry.findField("peers")
                                        .filter(value -> !value.isText("all"))
                                        .isEmpty()
                                ? List.of(Action.Peer.values())
                                : entry.readList("peers", value -> value.asEnum(Action.Peer.class)),
                        entry.readField(
                                "direction", value -> value.asEnum(Action.Direction.class), Action.Direction.BOTH));
            case SLOW_DISK ->
                new Action.Magnitude(entry.getField("sync_delay_ms").asNumber());
            case CLOCK_OFFSET -> new Action.Magnitude(entry.getField("offset_s").asSignedNumber());
            case DROP_SOURCE_ACK ->
                new Action.Magnitude(entry.getField("probability").asFraction());
            case CLOSE_CURSORS -> new Action.Magnitude(entry.readField("redelivered_events", YamlValue::asCount, 0));
            case DAMAGE_SENTINEL ->
                new Action.SentinelDamage(entry.getField("mode").asEnum(Action.DamageMode.class));
            case STOP_READING,
                    EXPIRE_HISTORY,
                    STOP_STREAM,
                    ROLLING_RESTART,
                    CRASH,
                    POWER_LOSS,
                    DESTROY_NODE,
                    RESTORE_OLD_DISK,
                    TORN_LOG_TAIL,
                    PAUSE,
                    SOURCE_FAILOVER,
                    BLOCK_STREAM,
                    INVALIDATE_STREAM -> new Action.NoParameters();
        };
    }

    private Action.Cutover parseCutover(YamlValue entry) {
        int fromStream = entry.getField("from_stream").asIndexIn(streamNames);
        int toStream = entry.getField("to_stream").asIndexIn(streamNames);
        if (streams.get(toStream).replaces() != fromStream
                && streams.get(fromStream).replaces() != toStream) {
            throw entry.createError("one of from_stream and to_stream must replace the other");
        }
        boolean isThirdVersion = streams.get(toStream).replaces() == fromStream
                && streams.get(fromStream).replaces() >= 0;
        if (isThirdVersion && streams.get(toStream).startAtSeconds().isEmpty()) {
            throw entry.createError(
                    "a rule set runs two versions at most, so to_stream needs a start_at_s after the previous cutover");
        }
        return new Action.Cutover(
                fromStream,
                toStream,
                entry.readField("percent", value -> value.asNumberWithin(0, 100, "a number from 0 to 100"), 100.0));
    }
}
