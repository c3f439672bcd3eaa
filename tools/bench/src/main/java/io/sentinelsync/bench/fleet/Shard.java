package io.sentinelsync.bench.fleet;

/** The part of the fleet that one generator process drives. It also writes for the crews and regions that start in it. */
public record Shard(int index, IndexRange tablets) {
    /** The index under which the coordinator writes memberships and preload; also the maximum shard count. */
    public static final int SETUP_INDEX = 255;

    public static Shard create(int index, int shardCount, int tabletCount) {
        return new Shard(index, new IndexRange((int) ((long) tabletCount * index / shardCount), (int)
                (tabletCount * (index + 1L) / shardCount)));
    }
}
