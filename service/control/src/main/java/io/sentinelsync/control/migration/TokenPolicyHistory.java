package io.sentinelsync.control.migration;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import java.util.List;

/** Every token policy that a deployment of the rule set has requested. An earlier rules file can be meant for any of them. */
record TokenPolicyHistory(List<DeployedPolicy> entries) {
    static final MetadataTable<TokenPolicyHistory> TABLE =
            new MetadataTable<>("token-policy-histories", TokenPolicyHistory.class);

    /** {@code rulesFingerprint} is empty, except in the entries of releases before 0.7.0, which require the field. */
    record DeployedPolicy(String rulesFingerprint, TokenPolicy policy) {}

    /** Returns the stored history with the policies of {@code state}, which earlier releases may not have recorded. */
    static TokenPolicyHistory readFrom(MetadataView metadata, RuleSetState state) {
        TokenPolicyHistory history =
                metadata.get(TABLE.getKey(state.getName())).orElse(new TokenPolicyHistory(List.of()));
        for (TokenPolicy policy : state.listPolicies()) {
            history = history.withPolicy(policy);
        }
        TokenPolicyChange change = state.policyChange();
        return change == null ? history : history.withPolicy(change.previous());
    }

    List<TokenPolicy> listPolicies() {
        return entries.stream().map(DeployedPolicy::policy).distinct().toList();
    }

    TokenPolicyHistory withPolicy(TokenPolicy policy) {
        return listPolicies().contains(policy)
                ? this
                : new TokenPolicyHistory(ImmutableList.<DeployedPolicy>builder()
                        .add(new DeployedPolicy("", policy))
                        .addAll(entries)
                        .build());
    }

    void writeTo(String ruleSet, MetadataView metadata, MetadataChanges changes) {
        if (metadata.get(TABLE.getKey(ruleSet)).filter(this::equals).isEmpty()) {
            changes.put(TABLE.getKey(ruleSet), this);
        }
    }
}
