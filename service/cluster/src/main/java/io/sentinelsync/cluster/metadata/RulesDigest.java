package io.sentinelsync.cluster.metadata;

import com.google.common.hash.Hashing;
import io.sentinelsync.core.Json;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a cluster that takes over the source whether the previous owner had deployed the same rules. A digest has a rules
 * generation in its high bits and a hash in its low 32 bits, so that the highest digest is that of the latest generation.
 */
public final class RulesDigest {
    /** Equals no digest, so the rules count as different. */
    public static final long NONE = 0;

    private RulesDigest() {}

    /** Returns the digest that {@code rulesGeneration} has if its rules and token policies are those of {@code metadata}. */
    public static long computeDigest(MetadataView metadata, long rulesGeneration) {
        if (rulesGeneration == 0 || rulesGeneration > Integer.MAX_VALUE) {
            return NONE;
        }
        List<Object> values = new ArrayList<>();
        for (RuleSetRecord routing : metadata.list(RuleSetRecord.TABLE)) {
            Set<RulesHold.DeployedRules> versions = new LinkedHashSet<>();
            routing.listStreams().stream()
                    .filter(streamId -> streamId.equals(routing.candidateStream())
                            || routing.listServingStreams().contains(streamId))
                    .flatMap(streamId -> metadata.get(StreamRecord.TABLE.getKey(streamId)).stream())
                    .forEach(stream -> listTexts(stream)
                            .forEach(text -> versions.add(new RulesHold.DeployedRules(
                                    text, stream.findLatestTokenPolicy().orElse(routing.tokenPolicy())))));
            values.add(List.of(routing.name(), routing.tokenPolicy(), versions));
        }
        int hash = Hashing.sha256().hashBytes(Json.encode(values).toArray()).asInt();
        return rulesGeneration << Integer.SIZE | Integer.toUnsignedLong(hash);
    }

    /** Staged rules count like those of a migration, because they will serve without a further command. */
    private static List<String> listTexts(StreamRecord stream) {
        StreamRules.Staging staging = stream.getLatestRules().staging();
        return staging == null
                ? List.of(stream.rulesText())
                : List.of(stream.rulesText(), staging.rules().text());
    }
}
