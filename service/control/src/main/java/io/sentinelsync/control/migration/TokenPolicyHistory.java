package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For each of a rule set's recent rules, the token policy with which they were last active and the policies of their
 * later deployments. It outlives their streams.
 *
 * @param entries the most recently deployed first
 */
record TokenPolicyHistory(List<DeployedPolicy> entries) {
    static final MetadataTable<TokenPolicyHistory> TABLE =
            new MetadataTable<>("token-policy-histories", TokenPolicyHistory.class);

    static final TokenPolicyHistory EMPTY = new TokenPolicyHistory(List.of());

    private static final int MAX_FINGERPRINT_COUNT = 100;

    record DeployedPolicy(String rulesFingerprint, TokenPolicy policy) {}

    static TokenPolicyHistory readFrom(MetadataView metadata, String ruleSet) {
        return metadata.get(TABLE.getKey(ruleSet)).orElse(EMPTY);
    }

    List<TokenPolicy> listPolicies(String rulesFingerprint) {
        return entries.stream()
                .filter(entry -> entry.rulesFingerprint().equals(rulesFingerprint))
                .map(DeployedPolicy::policy)
                .toList();
    }

    /** Replaces the policies of {@code rulesFingerprint} with {@code policy}, for which those rules are active. */
    TokenPolicyHistory withPolicy(String rulesFingerprint, TokenPolicy policy) {
        return new TokenPolicyHistory(entries.stream()
                        .filter(entry -> !entry.rulesFingerprint().equals(rulesFingerprint))
                        .toList())
                .withPendingPolicy(rulesFingerprint, policy);
    }

    /** Adds {@code policy} to the policies of {@code rulesFingerprint}, because its deployment can still be discarded. */
    TokenPolicyHistory withPendingPolicy(String rulesFingerprint, TokenPolicy policy) {
        List<DeployedPolicy> allEntries = Stream.concat(
                        Stream.of(new DeployedPolicy(rulesFingerprint, policy)), entries.stream())
                .distinct()
                .toList();
        Set<String> retainedFingerprints = allEntries.stream()
                .map(DeployedPolicy::rulesFingerprint)
                .distinct()
                .limit(MAX_FINGERPRINT_COUNT)
                .collect(Collectors.toSet());
        return new TokenPolicyHistory(allEntries.stream()
                .filter(entry -> retainedFingerprints.contains(entry.rulesFingerprint()))
                .toList());
    }

    /** Writes nothing if {@code metadata} has the same entries, in any order. */
    void writeTo(String ruleSet, MetadataView metadata, MetadataChanges changes) {
        if (!Set.copyOf(entries).equals(Set.copyOf(readFrom(metadata, ruleSet).entries()))) {
            changes.put(TABLE.getKey(ruleSet), this);
        }
    }
}
