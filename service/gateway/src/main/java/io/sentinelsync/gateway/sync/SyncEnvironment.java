package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.stream.compression.RowDecompressor;
import io.sentinelsync.stream.feed.Feeds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Everything outside this package that a {@link RuleSetActor} uses, so that a simulation can replace it. The components
 * are thread-safe and never block.
 *
 * @param metadataReader reads linearizably
 * @param resolutionExecutor runs large bucket resolutions
 * @param nonceSource unpredictable values
 * @param readFailureListener receives each failed storage read, which the actor retries
 */
public record SyncEnvironment(
        Feeds feeds,
        BucketReader storage,
        SentinelClient sentinel,
        Supplier<CompletableFuture<MetadataView>> metadataReader,
        BiFunction<StreamRecord, StreamRules, CompletableFuture<BucketResolver>> rulesCompiler,
        Function<StreamId, RowDecompressor> decompressorFactory,
        Executor resolutionExecutor,
        LongSupplier nanoClock,
        LongSupplier nonceSource,
        GatewayLimits limits,
        SendShares sendShares,
        BucketBudget bucketBudget,
        AdmissionSlots admissionSlots,
        PageCache pageCache,
        Consumer<Throwable> readFailureListener) {}
