package io.sentinelsync.simulator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MutationBatcherTest {
    @Test
    void commitsASingleStatementAfterTheBulksThatArrivedBeforeIt() {
        Queue<CompletableFuture<Bytes>> appends = new ArrayDeque<>();
        var batcher = new MutationBatcher(
                mutations -> {
                    var append = new CompletableFuture<Bytes>();
                    appends.add(append);
                    return append;
                },
                Runnable::run);
        Bytes statement = Bytes.wrap(new byte[MutationBatcher.TARGET_ENTRY_BYTES]);
        int mutationCount = 2 * MutationBatcher.MAX_ENTRIES_IN_FLIGHT;
        List<Integer> commitOrder = new ArrayList<>();
        IntStream.range(0, mutationCount).forEach(index -> {
            boolean isBump = index == mutationCount - 1;
            List<Bytes> statements = Collections.nCopies(isBump ? 1 : 2, statement);
            batcher.submitMutation(new Mutation(Mutation.Kind.UPDATE, "app.items", isBump, true, statements))
                    .thenRun(() -> commitOrder.add(index));
        });

        assertThat(appends).hasSizeLessThan(mutationCount - 1);
        while (!appends.isEmpty()) {
            appends.remove()
                    .complete(new BinaryWriter()
                            .writeList(List.of(Bytes.EMPTY), Codec.BYTES.encoder())
                            .toBytes());
        }

        assertThat(commitOrder).hasSize(mutationCount).isSorted();
    }
}
