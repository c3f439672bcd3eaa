package io.sentinelsync.replicator.protocol;

import java.util.function.Predicate;

/**
 * Rules that replace those of a running leader.
 *
 * @param revision the number that the log carries
 * @param version the number that the operator sees
 * @param scope accepts each collection whose rows can differ from those under the leader's rules
 */
public record RulesChange(int revision, int version, Predicate<String> scope) {}
