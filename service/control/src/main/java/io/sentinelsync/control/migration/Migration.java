package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * The operator's intent for a rule set that has a candidate stream.
 *
 * @param targetPermille the share of users to route to the candidate
 * @param retiresUnused whether the stream without users is retired; only with a target of 0 or 1000
 * @param queued the deployment that starts when this migration ends
 * @param holdReason why no user moves until the operator confirms; see {@link RowLosses} and {@link UserLosses}
 * @param confirmed whether the operator accepts any loss of rows
 * @param rolledBack whether the target of 0 comes from the action {@code rollback}
 * @param rollbackSeconds a lower bound on the rest of the rollback window, for the status only; null before it starts
 * @param isRollback whether the action {@code rollback} has deployed the candidate's rules. Stored from feature level 7 on
 * @param uncompared whether {@code holdReason} is only that the active stream is lost. Stored from feature level 7 on
 */
public record Migration(
        int targetPermille,
        boolean retiresUnused,
        boolean paused,
        Pace pace,
        @Nullable Deployment queued,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String holdReason,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confirmed,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rolledBack,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long rollbackSeconds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isRollback,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncompared) {
    public static final MetadataTable<Migration> TABLE = new MetadataTable<>("migrations", Migration.class);

    /** Creates a migration that is neither held nor confirmed. */
    public Migration(
            int targetPermille, boolean retiresUnused, boolean paused, Pace pace, @Nullable Deployment queued) {
        this(targetPermille, retiresUnused, paused, pace, queued, null, false, false, null, false, false);
    }

    /**
     * The timing of a migration.
     *
     * @param migrationSeconds the time to move all users
     * @param retireAfterSeconds how long a rollback stays possible after the last user has moved
     */
    public record Pace(double migrationSeconds, double retireAfterSeconds) {
        static final double CLIENTS_PER_SECOND = 500;

        public Pace {
            checkArgument(
                    migrationSeconds >= 0 && retireAfterSeconds >= 0,
                    "migrationSeconds=%s and retireAfterSeconds=%s must not be negative.",
                    migrationSeconds,
                    retireAfterSeconds);
        }

        /** Each moved client downloads its slice again, so the default duration grows with {@code connectionCount}. */
        static Pace createDefault(long connectionCount, @Nullable Double requestedMigrationSeconds) {
            double migrationSeconds = requireNonNullElse(
                    requestedMigrationSeconds, Math.max(5, (double) connectionCount / CLIENTS_PER_SECOND));
            return new Pace(migrationSeconds, Math.max(60, migrationSeconds));
        }

        Pace withOverrides(@Nullable Double newMigrationSeconds, @Nullable Double newRetireAfterSeconds) {
            return new Pace(
                    requireNonNullElse(newMigrationSeconds, migrationSeconds),
                    requireNonNullElse(newRetireAfterSeconds, retireAfterSeconds));
        }
    }

    /** A stream to build, and how to migrate to it. If {@code confirmed}, the operator accepts any loss of rows. */
    public record Deployment(
            StreamRecord stream,
            boolean manual,
            Pace pace,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confirmed,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isRollback) {
        public Deployment(StreamRecord stream, boolean manual, Pace pace) {
            this(stream, manual, pace, false, false);
        }

        Deployment withStream(StreamRecord newStream) {
            return new Deployment(newStream, manual, pace, confirmed, isRollback);
        }
    }

    Migration withTarget(int permille, boolean retires) {
        return new Migration(
                permille,
                retires,
                false,
                pace,
                queued,
                holdReason,
                confirmed,
                rolledBack && permille == 0,
                null,
                isRollback,
                uncompared);
    }

    Migration withRollback() {
        return new Migration(0, false, false, pace, queued, holdReason, confirmed, true, null, isRollback, uncompared);
    }

    boolean discardsCandidate() {
        return retiresUnused && targetPermille == 0;
    }

    Migration withPaused(boolean isPaused) {
        return new Migration(
                targetPermille,
                retiresUnused,
                isPaused,
                pace,
                queued,
                holdReason,
                confirmed,
                rolledBack,
                rollbackSeconds,
                isRollback,
                uncompared);
    }

    Migration withPace(Pace newPace) {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                newPace,
                queued,
                holdReason,
                confirmed,
                rolledBack,
                rollbackSeconds,
                isRollback,
                uncompared);
    }

    Migration withQueued(@Nullable Deployment deployment) {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                pace,
                deployment,
                holdReason,
                confirmed,
                rolledBack,
                rollbackSeconds,
                isRollback,
                uncompared);
    }

    Migration withHold(String reason, boolean isUncompared) {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                pace,
                queued,
                reason,
                false,
                rolledBack,
                rollbackSeconds,
                isRollback,
                isUncompared);
    }

    Migration withConfirmation() {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                pace,
                queued,
                null,
                true,
                rolledBack,
                rollbackSeconds,
                isRollback,
                false);
    }

    Migration withoutLevel7Fields() {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                pace,
                queued == null
                        ? null
                        : new Deployment(queued.stream(), queued.manual(), queued.pace(), queued.confirmed(), false),
                holdReason,
                confirmed,
                rolledBack,
                rollbackSeconds,
                false,
                false);
    }

    Migration withRollbackSeconds(long seconds) {
        return new Migration(
                targetPermille,
                retiresUnused,
                paused,
                pace,
                queued,
                holdReason,
                confirmed,
                rolledBack,
                seconds,
                isRollback,
                uncompared);
    }
}
