package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageCacheUpgradeTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    /** A page from a storage node of release 0.5.0 can have rows of earlier rules. */
    @Test
    void readsSharedPageAgainOnceEveryNodeIsUpgraded() throws Exception {
        setFeatureLevel(FeatureLevel.LEVEL_5);
        gateway.publishDocument("notices", "1", "", "text");
        for (int index = 0; index < 10; index++) {
            assertThat(countReadsOfNewClient()).isLessThanOrEqualTo(1);
        }
        assertThat(countReadsOfNewClient()).isZero();

        setFeatureLevel(FeatureLevel.LEVEL_6);

        assertThat(countReadsOfNewClient()).isOne();
        assertThat(countReadsOfNewClient()).isZero();
    }

    /** The client stays connected, so that the bucket has enough subscribers for its pages to be cached. */
    private int countReadsOfNewClient() throws Exception {
        int readCount = gateway.cluster.countPageReads("notices");
        assertThat(gateway.openStream("ana", "{}").readCheckpoint()).hasSize(1);
        return gateway.cluster.countPageReads("notices") - readCount;
    }

    private void setFeatureLevel(FeatureLevel level) {
        gateway.cluster
                .update((metadata, changes) -> changes.put(FeatureLevel.KEY, level))
                .join();
    }
}
