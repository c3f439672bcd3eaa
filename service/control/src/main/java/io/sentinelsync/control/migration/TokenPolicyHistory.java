package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The token policy for which each of a rule set's recent rules was last deployed. It outlives their streams.
 *
 * @param entries the most recently deployed first
 */
record TokenPolicyHistory(List<DeployedPolicy> entries) {
    static final MetadataTable<TokenPolicyHistory> TABLE =
            new MetadataTable<>("token-policy-histories", TokenPolicyHistory.class);

    static final TokenPolicyHistory EMPTY = new TokenPolicyHistory(List.of());

    private static final int MAX_ENTRY_COUNT = 100;

    record DeployedPolicy(String rulesFingerprint, TokenPolicy policy) {}

    static TokenPolicyHistory readFrom(MetadataView metadata, String ruleSet) {
        return metadata.get(TABLE.getKey(ruleSet)).orElse(EMPTY);
    }

    Optional<TokenPolicy> findPolicy(String rulesFingerprint) {
        return entries.stream()
                .filter(entry -> entry.rulesFingerprint().equals(rulesFingerprint))
                .map(DeployedPolicy::policy)
                .findFirst();
    }

    TokenPolicyHistory withPolicy(String rulesFingerprint, TokenPolicy policy) {
        return new TokenPolicyHistory(Stream.concat(
                        Stream.of(new DeployedPolicy(rulesFingerprint, policy)),
                        entries.stream()
                                .filter(entry -> !entry.rulesFingerprint().equals(rulesFingerprint)))
                .limit(MAX_ENTRY_COUNT)
                .toList());
    }

    /** Writes nothing if {@code metadata} has the same entries, in any order. */
    void writeTo(String ruleSet, MetadataView metadata, MetadataChanges changes) {
        if (!Set.copyOf(entries).equals(Set.copyOf(readFrom(metadata, ruleSet).entries()))) {
            changes.put(TABLE.getKey(ruleSet), this);
        }
    }
}
