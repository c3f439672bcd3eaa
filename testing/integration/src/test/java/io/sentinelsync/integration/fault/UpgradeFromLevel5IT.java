package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel5IT extends RollingUpgradeScenarios {
    UpgradeFromLevel5IT() {
        super(Release.VERSION_0_5);
    }
}
