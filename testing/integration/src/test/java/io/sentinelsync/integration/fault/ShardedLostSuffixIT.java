package io.sentinelsync.integration.fault;

import java.util.Map;

/** The old disk hides a different suffix of each shard's log. */
class ShardedLostSuffixIT extends LostSuffixIT {
    @Override
    void deployInitialRules() {
        cluster.deployAndWait(RULES, Map.of("shardCount", 4));
    }
}
