package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeReleases.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Upgrades a release below the minimum feature level, which cannot run beside this one. */
abstract class StopAllUpgradeScenarios extends UpgradeScenarios {
    StopAllUpgradeScenarios(Release previous, String refusalCode) {
        super(previous, refusalCode);
    }

    @Test
    @Order(0)
    void refusesRollingUpgradeAndChangesNoFile() throws IOException {
        NodeId node = listNodes().get(2);
        cluster.stopNode(node);
        Map<Path, HashCode> storedFiles = hashFiles(cluster.getDataDirectory(node));

        assertLastNodeRefusedBeside(previous);

        // Release 0.1.0 has no file that reserves disk space, and ignores it.
        Map<Path, HashCode> files = hashFiles(cluster.getDataDirectory(node));
        Path reserveFile = cluster.getDataDirectory(node).resolve("reserve");
        files.remove(reserveFile);
        storedFiles.remove(reserveFile);
        assertThat(files).isEqualTo(storedFiles);
        restartLastNodeWithPreviousRelease();
    }

    /** Starts the stopped last node with this release, and requires that it exits and names {@code running} and the remedy. */
    void assertLastNodeRefusedBeside(Release running) {
        releases.selectCurrent(2);
        assertThatThrownBy(() -> startNodes(listNodes().subList(2, 3)))
                .hasMessageContainingAll(
                        "FEATURE_LEVEL_UNSUPPORTED",
                        "release 0.%s at ".formatted(running.getFeatureLevel()),
                        "stop all nodes");
    }

    void restartLastNodeWithPreviousRelease() {
        releases.selectPrevious(2);
        startNodes(listNodes().subList(2, 3));
        checkContinuity();
        assertThat(readFeatureLevel()).isEqualTo(previous.getFeatureLevel());
    }
}
