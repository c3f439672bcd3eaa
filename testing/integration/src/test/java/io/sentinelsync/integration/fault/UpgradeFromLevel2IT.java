package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel2IT extends StopAllUpgradeScenarios {
    UpgradeFromLevel2IT() {
        super(Release.VERSION_0_2, "FEATURE_LEVEL_UNSUPPORTED");
    }
}
