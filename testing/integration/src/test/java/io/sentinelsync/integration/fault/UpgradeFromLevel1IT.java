package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel1IT extends StopAllUpgradeScenarios {
    UpgradeFromLevel1IT() {
        super(Release.VERSION_0_1, "UNKNOWN_FORMAT_VERSION");
    }
}
