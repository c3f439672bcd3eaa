package io.sentinelsync.sentinel;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the round of a reported bump is ordered against other events (I13). Any value but {@link #BEFORE_BUMP} needs feature level 7.
 *
 * @param followedBump the last bump that the source had acknowledged when the round started, on the connection of the reported bump
 * @param lateRuleSets the rule sets with a request in the reported bump that has not waited for its round
 * @param followUpHashes the expectations for which the writer adds a round after the reported bump. Its round requests have that bump's nonce
 */
public record RoundOrder(@Nullable SentinelId followedBump, Set<String> lateRuleSets, Set<Long> followUpHashes) {
    /** The round has followed all requests of its bump, and nothing else is known. */
    public static final RoundOrder BEFORE_BUMP = new RoundOrder(null, Set.of(), Set.of());
}
