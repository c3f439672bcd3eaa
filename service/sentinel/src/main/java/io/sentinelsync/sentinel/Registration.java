package io.sentinelsync.sentinel;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.CatalogExpectation;
import java.time.Duration;

/** A stream's expectation, which the sentinel writer checks before each bump with checkpoint requests for {@code ruleSet}. It reports the results to {@code leader}. */
public record Registration(NodeId leader, ShardId shardId, String ruleSet, CatalogExpectation expectation) {
    /** A leader repeats its registration this often. The writer takes a stream that has missed three repetitions for deleted. */
    public static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
}
