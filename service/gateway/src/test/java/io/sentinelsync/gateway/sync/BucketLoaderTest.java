package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.storage.ReadPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketLoaderTest {
    @Test
    void derivesLastOperationOfLookupFromItsPages() {
        var simulation = new Simulation(1);
        simulation.cluster.setMaxPageOperations(2);
        for (int index = 0; index < 5; index++) {
            simulation.source.writeDocument("memberships", "id" + index, "ana", "crew" + index);
        }
        simulation.source.writeDocument("memberships", "id0", "ana", null);
        simulation.publishCheckpoint();
        simulation.connectClient("ana");
        StreamView view = simulation.actors.get(0).getRouter().getView(simulation.firstStream.getId());
        ReadPoint point = view.getCheckpointPoint();
        String name = simulation.cluster.findPagedLookup();
        var summaries = simulation.cluster.readSummaries(point, List.of(name));
        simulation.deliverMessages();

        long lastOpId = summaries.join().get(0).lastOpId();
        assertThat(view.findBucket(name).findSummary(point.throughOpId()).lastOpId())
                .isPositive()
                .isEqualTo(lastOpId);
        assertThat(view.findBucket(name).findRows(lastOpId - 1)).isNull();
    }

    @Test
    void reportsFailureForEachBucketOfBatch() {
        var simulation = new Simulation(1);
        simulation.connectClient("ana");
        RuleSetActor actor = simulation.actors.get(0);
        StreamView view = actor.getRouter().getView(simulation.firstStream.getId());
        List<Throwable> failures = new ArrayList<>();
        var loader = new BucketLoader(simulation.cluster, simulation.bucketBudget, actor.getScheduler(), failures::add);
        simulation.cluster.setFaultProbability(1);

        loader.loadBuckets(
                view.getCheckpointPoint(), List.of(new BucketState(view, "first"), new BucketState(view, "second")));
        simulation.deliverMessages();

        assertThat(failures).hasSize(2);
    }
}
