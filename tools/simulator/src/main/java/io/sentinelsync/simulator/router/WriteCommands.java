package io.sentinelsync.simulator.router;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.Delays;
import io.sentinelsync.simulator.replica.Mutation;
import io.sentinelsync.simulator.wire.Client;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonBoolean;
import org.bson.BsonNumber;

/** Forwards writes to the primary, with the configured latency and the write faults. Thread-safe; never blocks. */
final class WriteCommands {
    private static final long ESTIMATE_STEP_NANOS = 5_000;

    private final PrimaryClient primary;
    private final LogHeadCache view;

    /** Tracks the 80th percentile of the time that a commit really takes. */
    private final AtomicLong commitNanosEstimate = new AtomicLong(TimeUnit.MILLISECONDS.toNanos(2));

    WriteCommands(PrimaryClient primary, LogHeadCache view) {
        this.primary = primary;
        this.view = view;
    }

    CompletableFuture<Reply> executeWrite(Client client, Command command, Mutation.Kind kind) {
        view.checkNoFailover();
        if (command.getDocument("writeConcern").get("w") instanceof BsonNumber count && count.intValue() > 1) {
            throw ServerCode.BAD_VALUE.createError(
                    "The write concern w=%d is not supported. Use 0, 1 or \"majority\".", count.intValue());
        }
        Mutation mutation = createMutation(client, command, kind);
        CompletableFuture<Bytes> result = commitWithLatency(client, mutation);
        if (client.isService() && !view.drawFaults(Fault.DuplicateWrites.class).isEmpty()) {
            result = result.thenCompose(first -> primary.submitMutation(mutation));
        }
        boolean dropsReply = client.isService()
                && !view.drawFaults(Fault.DropAcknowledgements.class).isEmpty();
        return result.thenApply(
                reply -> new Reply(List.of(reply), dropsReply ? Reply.Delivery.CLOSE_CONNECTION : Reply.Delivery.SEND));
    }

    /**
     * Spends most of the added latency before the commit. Spent afterwards, it would overlap the delivery delay, and a
     * sentinel would return sooner than on a source whose commits really are that slow.
     */
    private CompletableFuture<Bytes> commitWithLatency(Client client, Mutation mutation) {
        long latencyNanos = Delays.sampleNanos(view.getBehavior().writeLatencyMillis());
        if (latencyNanos == 0) {
            return primary.submitMutation(mutation);
        }
        long replyNanos = System.nanoTime() + latencyNanos;
        long expectedNanos = Math.min(latencyNanos, commitNanosEstimate.get());
        return Delays.runAfter(client.eventLoop(), latencyNanos - expectedNanos, () -> primary.submitMutation(mutation))
                .thenCompose(reply -> {
                    long remainingNanos = replyNanos - System.nanoTime();
                    long commitNanos = expectedNanos - remainingNanos;
                    commitNanosEstimate.addAndGet(
                            commitNanos > commitNanosEstimate.get() ? 4 * ESTIMATE_STEP_NANOS : -ESTIMATE_STEP_NANOS);
                    return Delays.runAfter(
                            client.eventLoop(), remainingNanos, () -> CompletableFuture.completedFuture(reply));
                });
    }

    private static Mutation createMutation(Client client, Command command, Mutation.Kind kind) {
        String target;
        if (kind == Mutation.Kind.DROP_DATABASE) {
            target = command.getDatabase();
        } else if (kind == Mutation.Kind.RENAME) {
            target = command.body().getString(command.getName()).getValue();
        } else {
            target = command.getNamespace().toString();
        }
        boolean hasStatements =
                kind == Mutation.Kind.INSERT || kind == Mutation.Kind.UPDATE || kind == Mutation.Kind.DELETE;
        boolean isOrdered =
                command.body().getBoolean("ordered", BsonBoolean.TRUE).getValue();
        return new Mutation(
                kind,
                target,
                client.isService(),
                isOrdered,
                hasStatements ? command.statements() : List.of(command.rawBody()));
    }
}
