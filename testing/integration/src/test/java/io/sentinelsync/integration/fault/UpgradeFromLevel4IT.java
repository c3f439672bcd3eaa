package io.sentinelsync.integration.fault;

import io.sentinelsync.integration.NodeReleases.Release;

class UpgradeFromLevel4IT extends UpgradeScenarios {
    UpgradeFromLevel4IT() {
        super(Release.VERSION_0_4, "FEATURE_LEVEL_UNSUPPORTED");
    }
}
