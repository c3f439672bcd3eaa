package io.sentinelsync.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One bucket on a client, which applies operations as the client protocol specifies. */
public final class ModelClient {
    private final Map<Bytes, Operation> rows = new HashMap<>();
    private final List<Operation> received = new ArrayList<>();
    private BucketRange range;
    private long storedPosition;
    private long appliedCheckpointId;
    private int checksum;

    public ModelClient(String bucket) {
        range = new BucketRange(bucket, 0);
    }

    public BucketRange getRange() {
        return range;
    }

    /** Loses the continuation, which only a gateway holds, and resumes from the position that the client stores. */
    public void reconnect() {
        range = new BucketRange(range.bucket(), storedPosition);
    }

    public void applyPage(BucketPage page, long checkpointId) {
        for (Operation operation : page.operations()) {
            if (operation.kind() == Operation.Kind.CLEAR) {
                rows.clear();
                checksum = 0;
                storedPosition = 0;
                appliedCheckpointId = 0;
            }
            // The SDK stores an operation at or below the bucket's applied checkpoint, but never publishes it.
            assertThat(operation.opId())
                    .isGreaterThan(Math.max(storedPosition, appliedCheckpointId))
                    .isLessThanOrEqualTo(checkpointId);
            storedPosition = operation.opId();
            checksum += operation.checksum();
            if (operation.kind() == Operation.Kind.PUT) {
                rows.put(operation.rowKey(), operation);
            } else if (operation.kind() == Operation.Kind.REMOVE) {
                rows.remove(operation.rowKey());
            }
        }
        received.addAll(page.operations());
        range = page.getNextRange();
    }

    /** Asserts that rows and checksum equal the model's, and returns the operations received since the last call. */
    public List<Operation> completeCheckpoint(ModelStream model, long checkpointId) {
        assertThat(checksum)
                .as("checksum of %s at %d", range, checkpointId)
                .isEqualTo(model.computeChecksum(range.bucket(), checkpointId));
        assertThat(rows)
                .as("rows of %s at %d", range, checkpointId)
                .isEqualTo(model.computeRows(range.bucket(), checkpointId));
        if (storedPosition > 0) {
            storedPosition = checkpointId;
            appliedCheckpointId = checkpointId;
        }
        reconnect();
        List<Operation> operations = List.copyOf(received);
        received.clear();
        return operations;
    }

    /** Downloads pages from {@code pageSource} until it can complete {@code checkpointId}. */
    public List<Operation> syncToCheckpoint(
            ModelStream model, long checkpointId, Function<BucketRange, BucketPage> pageSource) {
        BucketPage page;
        do {
            page = pageSource.apply(range);
            applyPage(page, checkpointId);
        } while (page.hasMore());
        return completeCheckpoint(model, checkpointId);
    }
}
