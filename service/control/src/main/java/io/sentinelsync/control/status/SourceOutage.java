package io.sentinelsync.control.status;

import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reports an outage of the source once, instead of in the condition of every stream and spool that it stops. */
final class SourceOutage {
    /** Streams and spools end their conditions with an error code, a colon and that error's message. */
    private static final Pattern CAUSE = Pattern.compile(
            "(%s|%s): (.*)".formatted(SourceError.SOURCE_UNAVAILABLE, SourceError.SOURCE_TIMEOUT), Pattern.DOTALL);

    private SourceOutage() {}

    static Condition describeShardOutage(SourceException outage) {
        return Condition.ofCluster(
                Severity.CRITICAL, Code.SOURCE_UNREACHABLE, outage.getCode() + ": " + outage.getMessage());
    }

    /**
     * Moves the cause into a condition of the cluster, if several of {@code conditions} report an outage. A source that
     * accepts writes is reachable, and its reads fail for another reason, such as the backlog of a bulk update.
     */
    static List<Condition> mergeCauses(List<Condition> conditions, boolean acceptsWrites) {
        Code code = acceptsWrites ? Code.SOURCE_READS_FAILING : Code.SOURCE_UNREACHABLE;
        List<Condition> merged = new ArrayList<>();
        List<String> causes = new ArrayList<>();
        boolean isCritical = false;
        for (Condition condition : conditions) {
            Matcher cause = CAUSE.matcher(condition.message());
            if ((condition.code() == Code.STREAM_STALLED || condition.code() == Code.SPOOL_FAILING) && cause.find()) {
                causes.add(cause.group(2));
                isCritical |= condition.severity() == Severity.CRITICAL;
                String message = "%s: see %s.".formatted(condition.message().substring(0, cause.end(1)), code);
                merged.add(new Condition(
                        condition.severity(), condition.code(), condition.node(), condition.stream(), message));
            } else {
                merged.add(condition);
            }
        }
        if (causes.size() < 2) {
            return conditions;
        }
        merged.add(
                0,
                Condition.ofCluster(
                        isCritical ? Severity.CRITICAL : Severity.WARNING,
                        code,
                        "%d streams and spools cannot read the source%s. The first reports: %s"
                                .formatted(
                                        causes.size(),
                                        acceptsWrites ? ", although it accepts writes" : "",
                                        causes.get(0))));
        return merged;
    }
}
