package io.sentinelsync.integration.sdk;

import io.sentinelsync.localcluster.LocalClusterSettings;
import java.nio.file.Path;

class FieldOpsOnSimulatorIT extends FieldOpsScenarios {
    @Override
    void configureSource(LocalClusterSettings settings, Path directory) {
        settings.setSourceNodes(3, 3);
    }
}
