package io.sentinelsync.simulation.log;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The defects that {@link StreamLogFaultTest} plants to show that its checks can fail. */
enum PlantedDefect {
    NONE,
    /** A power loss also removes the last entries that were committed. */
    COMMITS_BEFORE_SYNC,
    /** A member reports its own head as the latest without committing a barrier. */
    READS_HEAD_WITHOUT_QUORUM,
    /** A member publishes some entries without their operations. */
    PUBLISHES_INCOMPLETE_ENTRY,
    /** A member that reads entries back from its log omits the first one. */
    SKIPS_ENTRY_FROM_DISK;

    FeedEntry alterPublishedEntry(FeedEntry entry) {
        return this == PUBLISHES_INCOMPLETE_ENTRY && entry.head().position().index() % 10 == 0
                ? new FeedEntry(entry.head(), List.of(), entry.requests())
                : entry;
    }

    FeedSource alterSource(FeedSource source) {
        return new FeedSource() {
            @Override
            public StreamHead getHead() {
                return source.getHead();
            }

            @Override
            public Optional<NodeId> getLeader() {
                return source.getLeader();
            }

            @Override
            public List<FeedEntry> readEntries(LogPosition after, int maxBytes) {
                List<FeedEntry> entries = source.readEntries(after, maxBytes);
                return PlantedDefect.this == SKIPS_ENTRY_FROM_DISK && entries.size() > 1
                        ? entries.subList(1, entries.size())
                        : entries;
            }

            @Override
            public List<CheckpointRecord> readCheckpoints(long maxId, int maxCount) {
                return source.readCheckpoints(maxId, maxCount);
            }

            @Override
            public CompletableFuture<StreamHead> readLatestHead() {
                return PlantedDefect.this == READS_HEAD_WITHOUT_QUORUM
                        ? CompletableFuture.completedFuture(source.getHead())
                        : source.readLatestHead();
            }
        };
    }
}
