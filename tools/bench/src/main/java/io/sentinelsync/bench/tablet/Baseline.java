package io.sentinelsync.bench.tablet;

import io.sentinelsync.bench.fleet.BucketName;
import io.sentinelsync.bench.fleet.Keys;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A checkpoint of every rule set, taken while the source had no writes, from which tablets can start without a download.
 *
 * @param streams by rule set
 */
public record Baseline(long commitIndex, Map<String, StreamBaseline> streams) {
    /** One stream's checkpoint, and the names of one tablet's buckets, from which those of the others follow. */
    public record StreamBaseline(int stream, long checkpointId, List<String> sampleBucketNames) {
        Optional<BucketName> findBucketName(long ownerKey) {
            return sampleBucketNames.stream()
                    .flatMap(name -> BucketName.parse(name).stream())
                    .filter(name -> Keys.getScope(name.ownerKey()) == Keys.getScope(ownerKey))
                    .map(name -> new BucketName(name.prefix(), stream, ownerKey))
                    .findFirst();
        }
    }
}
