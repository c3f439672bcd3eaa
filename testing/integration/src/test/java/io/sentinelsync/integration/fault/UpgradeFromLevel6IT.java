package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel6IT extends RollingUpgradeScenarios {
    UpgradeFromLevel6IT() {
        super(Release.VERSION_0_6);
    }
}
