package io.sentinelsync.cluster.metadata;

/**
 * The settings that apply to every version of a rule set. A rule set with the defaults has no record. Requires feature level 6.
 *
 * @param partialCheckpoints whether clients apply buckets of a higher priority before the whole checkpoint has arrived, so that an
 *     urgent row overtakes a large download. It is off by default, because an app then sees tables at different checkpoints, which
 *     weakens P2. Turn it on if slow links carry both, and the app tolerates that. See
 * journal/gateway/partial-checkpoints.md
 */
public record RuleSetOptions(boolean partialCheckpoints) {
    public static final MetadataTable<RuleSetOptions> TABLE =
            new MetadataTable<>("rule-set-options", RuleSetOptions.class);

    private static final RuleSetOptions DEFAULT = new RuleSetOptions(false);

    public static RuleSetOptions readFrom(MetadataView metadata, String ruleSet) {
        return metadata.get(TABLE.getKey(ruleSet)).orElse(DEFAULT);
    }

    public void writeTo(String ruleSet, MetadataChanges changes) {
        if (equals(DEFAULT)) {
            changes.remove(TABLE.getKey(ruleSet));
        } else {
            changes.put(TABLE.getKey(ruleSet), this);
        }
    }
}
