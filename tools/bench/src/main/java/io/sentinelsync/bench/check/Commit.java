package io.sentinelsync.bench.check;

/**
 * One write in the source's commit order.
 *
 * @param index strictly increasing and above 0, which stands for the base data
 * @param target the crew or region that a membership document names
 * @param writeTag identifies the batch that made the write; 0 for a deletion
 */
public record Commit(
        long index,
        String collection,
        long id,
        boolean isDeletion,
        int owner,
        int version,
        int target,
        long writeTag) {}
