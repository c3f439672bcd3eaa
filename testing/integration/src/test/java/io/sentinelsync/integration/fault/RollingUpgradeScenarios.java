package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.NodeReleases.Release;
import java.io.IOException;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Upgrades a release of the minimum feature level or a later one, which also runs beside this one. */
abstract class RollingUpgradeScenarios extends UpgradeScenarios {
    RollingUpgradeScenarios(Release previous) {
        super(previous, "FEATURE_LEVEL_UNSUPPORTED");
    }

    /** The other nodes send their stamps to the first node. */
    @Test
    @Order(0)
    void refusesFirstUpgradedNodeWithEmptyDatabaseOrCopy() throws IOException {
        var sources = new SourceConfigurations(cluster);
        List<NodeId> firstNode = listNodes().subList(0, 1);
        String uri = cluster.getDescriptor().sourceUri();
        releases.selectCurrent(0);
        try (MongoClient client = MongoClients.create(uri)) {
            SourceConfigurations.copyDatabase(database, client.getDatabase("copy"));
            for (String name : List.of("empty", "copy")) {
                List<Document> sentinels = SourceConfigurations.readSentinels(client.getDatabase(name));
                sources.restartNodes(firstNode, uri, name);

                sources.checkOnlyNodeRefused(firstNode.get(0), "/" + name);
                listNodes().forEach(node -> confirmEdit());
                assertThat(SourceConfigurations.readSentinels(client.getDatabase(name)))
                        .isEqualTo(sentinels);
            }
        } finally {
            releases.selectPrevious(0);
            sources.restartNodes(firstNode, uri, database.getName());
        }
        assertThat(countResnapshots()).isZero();
    }

    @Test
    @Order(1)
    void servesWithMixedReleasesAndRollsBackBeforeLevelIsRaised() {
        assertThat(readFeatureLevel()).isEqualTo(previous.getFeatureLevel());

        releases.selectCurrent(0);
        releases.selectCurrent(1);
        restartNodes(listNodes().subList(0, 2));
        waitForLevel(previous.getFeatureLevel());
        confirmEditOnEveryNode();

        // Without the third node, the upgraded nodes lead every group and write everything that is stored.
        cluster.stopNode(listNodes().get(2));
        confirmEdit();
        releases.selectPrevious(0);
        releases.selectPrevious(1);
        restartNodes(listNodes());

        assertThat(readFeatureLevel()).isEqualTo(previous.getFeatureLevel());
        checkContinuity();
    }
}
