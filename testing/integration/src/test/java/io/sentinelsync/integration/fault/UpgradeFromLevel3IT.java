package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel3IT extends StopAllUpgradeScenarios {
    UpgradeFromLevel3IT() {
        super(Release.VERSION_0_3, "FEATURE_LEVEL_UNSUPPORTED");
    }
}
