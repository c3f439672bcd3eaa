package io.sentinelsync.cluster.metadata;

/**
 * The counters by which the sentinel shows that the metadata is outdated. A generation reaches the sentinel only after the metadata has
 * committed it. So if the sentinel has a higher one than a later linearizable read, the metadata has lost changes.
 *
 * @param rules counts the changes of rules, audiences and required claims, and of the versions that serve users
 * @param membership counts the changes of the metadata's voters
 */
public record Generations(long rules, long membership) {
    public static final Generations NONE = new Generations(0, 0);

    public static Generations readFrom(MetadataView metadata) {
        return GenerationRecord.readFrom(metadata).generations();
    }

    /** Returns whether neither counter is below that of {@code other}. */
    public boolean isAtLeast(Generations other) {
        return rules >= other.rules && membership >= other.membership;
    }

    public Generations computeMaximum(Generations other) {
        return new Generations(Math.max(rules, other.rules), Math.max(membership, other.membership));
    }
}
