package io.sentinelsync.cli.sdk;

import io.sentinelsync.bench.cluster.LocalClusterSettings;
import java.nio.file.Path;

class FieldOpsOnSimulatorIT extends FieldOpsScenarios {
    @Override
    void configureSource(LocalClusterSettings settings, Path directory) {
        settings.setSourceNodes(3, 3);
    }
}
