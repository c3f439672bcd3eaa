package io.sentinelsync.integration.sdk;

import io.sentinelsync.localcluster.LocalClusterSettings;
import java.nio.file.Path;
import java.util.Map;

class FieldOpsOnShardsIT extends FieldOpsScenarios {
    @Override
    void configureSource(LocalClusterSettings settings, Path directory) {
        settings.setSourceNodes(1, 1);
    }

    @Override
    Map<String, ?> getDeployOptions() {
        return Map.of("shardCount", 4);
    }
}
