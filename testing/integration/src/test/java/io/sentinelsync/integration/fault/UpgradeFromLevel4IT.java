package io.sentinelsync.integration.fault;

import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeReleases.Release;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

class UpgradeFromLevel4IT extends StopAllUpgradeScenarios {
    UpgradeFromLevel4IT() {
        super(Release.VERSION_0_4, "FEATURE_LEVEL_UNSUPPORTED");
    }

    @Test
    @Order(1)
    void refusesStartBesideNextReleaseWhileLevelIsBelowMinimum() throws IOException {
        List<NodeId> upgradedNodes = listNodes().subList(0, 2);
        releases.selectRelease(0, Release.VERSION_0_5);
        releases.selectRelease(1, Release.VERSION_0_5);
        restartNodes(upgradedNodes);
        cluster.stopNode(listNodes().get(2));

        assertLastNodeRefusedBeside(Release.VERSION_0_5);

        restartLastNodeWithPreviousRelease();
        releases.selectPrevious(0);
        releases.selectPrevious(1);
        restartNodes(upgradedNodes);
        checkContinuity();
    }

    @Test
    @Order(1)
    void refusesStartWithEmptyDiskInRunningCluster() throws IOException {
        NodeId node = listNodes().get(2);
        cluster.stopNode(node);
        Directories.deleteIfExists(cluster.getDataDirectory(node));

        assertLastNodeRefusedBeside(previous);

        restartLastNodeWithPreviousRelease();
    }
}
