package io.sentinelsync.replicator.protocol;

import java.util.function.Predicate;

/**
 * Rules that replace those of a running leader.
 *
 * @param revision the number that the log carries
 * @param version the number that the operator sees
 * @param scope accepts each collection whose rows can differ from those under the leader's rules, or under its staged ones if {@code includesSwitch}
 * @param includesSwitch whether the leader's staged rules are the new ones or precede them
 * @param stagedVersion the version that the new revision stages, or 0
 */
public record RulesChange(
        int revision, int version, Predicate<String> scope, boolean includesSwitch, int stagedVersion) {
    public RulesChange(int revision, int version, Predicate<String> scope) {
        this(revision, version, scope, false, 0);
    }
}
