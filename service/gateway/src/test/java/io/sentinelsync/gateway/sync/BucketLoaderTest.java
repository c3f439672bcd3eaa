package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.storage.ReadPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketLoaderTest {
    @Test
    void reportsFailureForEachBucketOfBatch() {
        var simulation = new Simulation(1);
        simulation.connectClient("ana");
        RuleSetActor actor = simulation.actors.get(0);
        StreamView view = actor.getRouter().getView(simulation.firstStream.getId());
        List<Throwable> failures = new ArrayList<>();
        var loader = new BucketLoader(simulation.cluster, actor.getScheduler(), failures::add);
        simulation.cluster.setFaultProbability(1);

        loader.loadBuckets(
                ReadPoint.atCheckpoint(view.getStreamId(), view.getHead()),
                List.of(new BucketState(view, "first"), new BucketState(view, "second")));
        simulation.deliverMessages();

        assertThat(failures).hasSize(2);
    }
}
