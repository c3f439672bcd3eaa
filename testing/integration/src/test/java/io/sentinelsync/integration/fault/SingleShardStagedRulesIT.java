package io.sentinelsync.integration.fault;

/** The cases of {@link StagedRulesIT} with the default of one stream shard. */
class SingleShardStagedRulesIT extends StagedRulesIT {
    @Override
    int getShardCount() {
        return 1;
    }
}
