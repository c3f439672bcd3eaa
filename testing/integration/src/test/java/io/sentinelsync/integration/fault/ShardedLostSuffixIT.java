package io.sentinelsync.integration.fault;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The old disk hides a different suffix of each shard's log. */
class ShardedLostSuffixIT extends LostSuffixIT {
    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory)
                .setNodeOptions(index ->
                        LocalClusterSettings.ProcessOptions.ofJvmOptions("-D" + ShardId.TEST_PROPERTY + "=true"));
    }

    @Override
    void deployInitialRules() {
        cluster.deployAndWait(RULES, Map.of("shardCount", 4));
    }
}
