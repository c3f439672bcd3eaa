package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Restores one version of each rule set of an export, together with the token policy for which it was deployed. */
public final class RuleSetRestore {
    /** {@code omittedVersions} are the export's other versions of the rule set. {@code holdReason} is that of a {@link RulesHold}. */
    public record RestoredVersion(
            String ruleSet,
            int version,
            List<Integer> omittedVersions,
            @Nullable String holdReason) {
        public String formatMessage() {
            return "Rule set %s has version %d.".formatted(ruleSet, version)
                    + (omittedVersions.isEmpty()
                            ? ""
                            : " Its versions %s were not restored.".formatted(omittedVersions))
                    + (holdReason == null ? "" : " " + holdReason);
        }
    }

    private RuleSetRestore() {}

    /**
     * Adds to {@code changes} each rule set of {@code backup} that {@code current} lacks. Streams get new IDs, because
     * clients hold the old IDs' history. Nodes and placement describe the old machines and are not restored.
     *
     * @param requestedVersions the operator's choices by rule set, which an undecided migration requires
     */
    public static List<RestoredVersion> restoreRuleSets(
            MetadataView backup,
            Map<String, Integer> requestedVersions,
            MetadataView current,
            MetadataChanges changes) {
        requestedVersions
                .keySet()
                .forEach(name -> checkArgument(
                        backup.get(RuleSetRecord.TABLE.getKey(name)).isPresent(),
                        "The export has no ruleSet=%s.",
                        name));
        List<RestoredVersion> restored = new ArrayList<>();
        for (RuleSetRecord routing : backup.list(RuleSetRecord.TABLE)) {
            String name = routing.name();
            if (current.get(RuleSetRecord.TABLE.getKey(name)).isPresent()) {
                continue;
            }
            RuleSetState state = readState(backup, name);
            List<Integer> versions =
                    listVersions(state).stream().map(StreamRecord::version).toList();
            Integer requestedVersion = requestedVersions.get(name);
            StreamRecord stream = (requestedVersion == null
                            ? findFinalVersion(state)
                                    .filter(version ->
                                            findPolicy(state, version).isPresent())
                            : findVersion(state, requestedVersion))
                    .orElseThrow(() -> createRefusal(
                            "The export has versions=%s of ruleSet=%s, and %s. Remedy: select one with `--rules-version %s=VERSION`."
                                    .formatted(
                                            versions,
                                            name,
                                            requestedVersion == null
                                                    ? "does not determine which of them all users get"
                                                    : "not version=" + requestedVersion,
                                            name)));
            RulesCompiler.compileRules(stream.rulesText(), name, SyncRules.ANY_DATABASE);
            TokenPolicyChange held = state.getHeldPolicyChange();
            TokenPolicy policy = held != null && stream.id().equals(held.streamId())
                    ? held.requested()
                    : findPolicy(state, stream).orElse(state.getDeployedPolicy(stream));
            policy.checkAssignable(current.applyChanges(current.getVersion(), changes), name);
            ShardCounts.checkLevel(current, stream.shardCount());
            OtherDatabases.checkLevel(current, stream.rulesText());
            StreamId id = StreamId.generate(ThreadLocalRandom.current());
            new RuleSetState(
                            policy,
                            new StreamRecord(id, name, stream.version(), stream.rulesText(), false)
                                    .withShardCount(stream.shardCount()),
                            null,
                            Math.max(state.checkpointLowerBound(), DeletedCheckpoints.readHighestId(current)))
                    .writeTo(current, changes);
            TokenPolicyHistory.readFrom(backup, state).writeTo(name, current, changes);
            OptionChanges.selectOptions(
                            current, name, RuleSetOptions.readFrom(backup, name).partialCheckpoints())
                    .writeTo(name, changes);
            Optional<RulesHold> hold = findHold(backup, name, current);
            hold.ifPresent(found -> changes.put(RulesHold.TABLE.getKey(name), found));
            restored.add(new RestoredVersion(
                    name,
                    stream.version(),
                    versions.stream()
                            .filter(version -> version != stream.version())
                            .toList(),
                    hold.map(found -> found.formatMessage(name)).orElse(null)));
        }
        GenerationRecord record = GenerationRecord.readFrom(current);
        long exportedGeneration = Generations.readFrom(backup).rules();
        // Without a sentinel, only the export shows the generation from which later exports must continue.
        // A cluster with rule sets keeps its own, because a higher one could hide that those are outdated.
        if (current.list(RuleSetRecord.TABLE).isEmpty()
                && exportedGeneration > record.generations().rules()) {
            changes.put(GenerationRecord.KEY, record.adoptGenerations(new Generations(exportedGeneration, 0)));
        }
        return restored;
    }

    /** Returns a hold if the export precedes a change of the rules. A takeover has raised {@code current} to the sentinel's generation. */
    private static Optional<RulesHold> findHold(MetadataView backup, String name, MetadataView current) {
        long exportedGeneration = Generations.readFrom(backup).rules();
        long currentGeneration =
                GenerationRecord.computeNextGenerations(current).rules();
        return exportedGeneration < currentGeneration
                ? Optional.of(new RulesHold(exportedGeneration, currentGeneration, List.of()))
                : RulesHold.findActive(backup, name);
    }

    /**
     * Throws if {@code current} serves earlier rules than {@code backup}, as after a restore of the nodes from older backups.
     * Both must be of one cluster, because another cluster's version numbers are unrelated.
     */
    public static void checkNotOutdated(
            MetadataView backup, Map<String, Integer> requestedVersions, MetadataView current) {
        for (RuleSetRecord routing : backup.list(RuleSetRecord.TABLE)) {
            String name = routing.name();
            RuleSetState state = readState(backup, name);
            Integer requestedVersion = requestedVersions.get(name);
            StreamRecord exported = (requestedVersion == null
                            ? findFinalVersion(state)
                            : findVersion(state, requestedVersion))
                    .orElse(state.active());
            StreamRecord serving = RuleSetState.findIn(current, name)
                    .map(existing -> findFinalVersion(existing).orElse(existing.active()))
                    .orElse(exported);
            if (serving.version() < exported.version()
                    && !computeFingerprint(serving).equals(computeFingerprint(exported))) {
                throw new ServiceException(ClusterError.METADATA_RESTORE_REFUSED, """
                        Any missing rule sets were restored, but ruleSet=%s keeps its version=%d, although the export has other rules \
                        as version=%d. Remedy: deploy the intended rules and audience with `rules deploy`.\
                        """.formatted(
                                name, serving.version(), exported.version()));
            }
        }
    }

    private static String computeFingerprint(StreamRecord stream) {
        return RulesCompiler.compileDeployedRules(stream.rulesText(), stream.ruleSet(), SyncRules.ANY_DATABASE)
                .getFingerprint();
    }

    /** Returns the tokens that {@code stream} accepts once the other versions are discarded, or empty if there are none. */
    private static Optional<TokenPolicy> findPolicy(RuleSetState state, StreamRecord stream) {
        TokenPolicy deployed = state.getDeployedPolicy(stream);
        return state.isPolicyTiedToRules() ? Optional.of(deployed) : deployed.intersectWith(state.tokenPolicy());
    }

    private static RuleSetState readState(MetadataView backup, String name) {
        try {
            return RuleSetState.findIn(backup, name).orElseThrow();
        } catch (NoSuchElementException e) {
            throw createRefusal("The export lacks a stream or the migration of ruleSet=%s.".formatted(name));
        }
    }

    /** Returns the versions that have a stream, and the staged or held one as if it had a stream too. */
    private static List<StreamRecord> listVersions(RuleSetState state) {
        if (state.getHeldRules() == null && state.active().getLatestRules().staging() == null) {
            return state.listVersions();
        }
        RequestedDeployment requested = RequestedDeployment.fromState(state);
        StreamRecord active = state.active();
        return List.of(
                active,
                new StreamRecord(
                                active.id(),
                                active.ruleSet(),
                                requested.version(),
                                requested.rules().text(),
                                false)
                        .withShardCount(active.shardCount()));
    }

    /** Prefers the later stream, because a queued deployment can have the number of a version that is being discarded. */
    private static Optional<StreamRecord> findVersion(RuleSetState state, int version) {
        return listVersions(state).stream()
                .filter(stream -> stream.version() == version)
                .reduce((earlier, later) -> later);
    }

    /** Returns the version that all users get without a further command or check, if there is one. */
    private static Optional<StreamRecord> findFinalVersion(RuleSetState state) {
        Candidate candidate = state.candidate();
        if (candidate == null) {
            StreamRules.Staging staging = state.active().getLatestRules().staging();
            return staging == null || state.getHeldRules() != null
                    ? Optional.of(state.active())
                    : findVersion(state, staging.rules().version()).filter(version -> staging.acceptsRowLoss());
        }
        if (candidate.migration().queued() != null
                || (candidate.migration().uncompared() && !candidate.isRolledBack())) {
            return Optional.empty();
        }
        int finalPermille = state.computeFinalPermille();
        boolean isRebuild = candidate.stream().rulesText().equals(state.active().rulesText());
        boolean isChecked =
                candidate.highestPermille() > 0 || candidate.migration().confirmed() || isRebuild;
        if (finalPermille == RuleSetRecord.ALL_USERS_PERMILLE && isChecked) {
            return Optional.of(candidate.stream());
        }
        return finalPermille == 0 ? Optional.of(state.active()) : Optional.empty();
    }

    private static ServiceException createRefusal(String reason) {
        return new ServiceException(ClusterError.METADATA_RESTORE_REFUSED, "Nothing was restored. " + reason);
    }
}
