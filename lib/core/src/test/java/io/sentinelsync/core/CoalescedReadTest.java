package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoalescedReadTest {
    @Test
    void servesCallersThatArriveDuringReadFromOneLaterRead() {
        List<CompletableFuture<Integer>> startedReads = new ArrayList<>();
        var reads = new CoalescedRead<Integer>(() -> {
            startedReads.add(new CompletableFuture<>());
            return startedReads.get(startedReads.size() - 1);
        });
        CompletableFuture<Integer> first = reads.readValue();
        CompletableFuture<Integer> second = reads.readValue();
        CompletableFuture<Integer> third = reads.readValue();

        startedReads.get(0).complete(1);
        assertThat(first).isCompletedWithValue(1);
        assertThat(second).isNotDone();

        startedReads.get(1).complete(2);
        assertThat(second).isCompletedWithValue(2);
        assertThat(third).isCompletedWithValue(2);
        assertThat(startedReads).hasSize(2);
    }
}
