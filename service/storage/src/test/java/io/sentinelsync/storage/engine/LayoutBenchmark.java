package io.sentinelsync.storage.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures CPU, written bytes and disk of one stream's store under a snapshot and then skewed churn, with flushes and
 * compaction at the proportions of peak load. Linux only. Arguments: directory,  rows, operations.
 */
public final class LayoutBenchmark {
    private static final int ROWS_PER_BUCKET = Integer.getInteger("rowsPerBucket", 40);

    /** Rows of half the size that do not compress further, as at feature level 3. */
    private static final boolean COMPRESSED_ROWS = Boolean.getBoolean("compressedRows");

    private static final int MEDIAN_ROW_BYTES = Integer.getInteger("medianRowBytes", COMPRESSED_ROWS ? 470 : 970);

    /** The share of buckets that churn writes to. */
    private static final double HOT_SHARE = Integer.getInteger("hotPercent", 100) / 100.0;

    /** The reference: one put per operation with default options, and no index, compaction or reads. */
    private static final boolean PLAIN_PUTS = Boolean.getBoolean("plainPuts");

    private static final int SUMMARY_COUNT = 300_000;
    private static final int OPERATIONS_PER_SECOND = 1800;
    private static final int OPERATIONS_PER_BATCH = 72;
    private static final int BATCHES_PER_SECOND = OPERATIONS_PER_SECOND / OPERATIONS_PER_BATCH;

    private final Random random = new Random(1);
    private final byte[] text = COMPRESSED_ROWS
            ? generateRandomBytes()
            : Boolean.getBoolean("letters") ? generateLetters() : generateText();
    private final BucketStore store;
    private final int bucketCount;

    /** The size of each row's data; 0 if it is deleted. */
    private final int[] rowBytes;

    private long lastOpId = 1L << 40;
    private long logIndex;
    private double maxChurnBytes;
    private boolean snapshotComplete;
    private CompactionBounds bounds = CompactionBounds.NONE;

    private LayoutBenchmark(BucketStore store, int rowCount) {
        this.store = store;
        bucketCount = rowCount / ROWS_PER_BUCKET;
        rowBytes = new int[bucketCount * ROWS_PER_BUCKET];
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        try (var resources = new RocksResources(512 << 20);
                var store = BucketStore.open(resources, directory, EngineLimits.DEFAULT)) {
            store.initializePartitions(BucketStoreTest.getAllPartitions());
            var benchmark = new LayoutBenchmark(store, Integer.parseInt(arguments[1]));
            int operationCount = Integer.parseInt(arguments[2]);
            measurePhase("snapshot", benchmark.rowBytes.length, benchmark::loadRows);
            measurePhase("warm-up", operationCount / 3, () -> benchmark.runChurn(operationCount / 3));
            measurePhase("churn", operationCount, () -> benchmark.runChurn(operationCount));
            if (!PLAIN_PUTS) {
                measurePhase("summary", SUMMARY_COUNT, benchmark::readSummaries);
                measurePhase("download", benchmark.rowBytes.length, benchmark::downloadBuckets);
                benchmark.compactFully();
            }
        } finally {
            RocksStore.deleteDirectory(directory);
        }
    }

    private static void measurePhase(String name, int operationCount, Runnable phase) throws IOException {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startCpuNanos = system.getProcessCpuTime();
        long startThreadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        long startBytes = readWrittenBytes();
        long startFlushNanos = readThreadCpuNanos("rocksdb:high");
        long startCompactionNanos = readThreadCpuNanos("rocksdb:low");
        phase.run();
        System.out.printf(
                "%s: %.1f us CPU/op (%.1f in the foreground, %.1f in flushes, %.1f in compactions), %d B written/op, %.0f op/s%n",
                name,
                (system.getProcessCpuTime() - startCpuNanos) / 1e3 / operationCount,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startThreadNanos)
                        / 1e3
                        / operationCount,
                (readThreadCpuNanos("rocksdb:high") - startFlushNanos) / 1e3 / operationCount,
                (readThreadCpuNanos("rocksdb:low") - startCompactionNanos) / 1e3 / operationCount,
                (readWrittenBytes() - startBytes) / operationCount,
                operationCount * 1e9 / (System.nanoTime() - startNanos));
    }

    private static long readThreadCpuNanos(String threadName) throws IOException {
        long nanos = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    if (Files.readString(thread.resolve("comm")).startsWith(threadName)) {
                        String statistics = Files.readString(thread.resolve("schedstat"));
                        nanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                    }
                } catch (NoSuchFileException e) {
                    // A thread of the JVM has ended. RocksDB's threads do not.
                }
            }
        }
        return nanos;
    }

    private static long readWrittenBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
    }

    private void loadRows() {
        for (int firstRow = 0; firstRow < rowBytes.length; firstRow += 2000) {
            // Source order is unrelated to buckets.
            applyBatch(IntStream.range(firstRow, Math.min(firstRow + 2000, rowBytes.length))
                    .mapToObj(ordinal ->
                            createOperation(ordinal % bucketCount * ROWS_PER_BUCKET + ordinal / bucketCount, false))
                    .toList());
        }
        store.flush();
        System.out.printf("  disk/live %.2f%n", (double) store.getDiskBytes() / getLiveBytes());
        // A store packs nothing before the first checkpoint, so -Dunpacked=true measures one entry per payload.
        snapshotComplete = !Boolean.getBoolean("unpacked");
    }

    private void runChurn(int operationCount) {
        var compactor = new Compactor(store);
        Deque<Long> checkpoints = new ArrayDeque<>();
        var diskRatios = new DoubleSummaryStatistics();
        long startResumeBytes = store.getResumeDataBytes();
        long compactionNanos = 0;
        for (int batch = 1; batch <= operationCount / OPERATIONS_PER_BATCH; batch++) {
            applyBatch(Stream.generate(this::createRandomOperation)
                    .limit(OPERATIONS_PER_BATCH)
                    .toList());
            checkpoints.add(lastOpId);
            if (checkpoints.size() > 60 * BATCHES_PER_SECOND) {
                bounds = new CompactionBounds(checkpoints.remove(), 0);
            }
            if (batch % 5 == 0) {
                compactionNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                compactor.compactBuckets(bounds, Compactor.computeBucketBudget(5 * OPERATIONS_PER_BATCH));
                compactionNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            }
            if (batch % (15 * BATCHES_PER_SECOND) == 0) {
                new PackCollector(store).collectGarbage();
                if (store.getFlushedIndex() < logIndex) {
                    store.flush();
                }
                diskRatios.accept((double) (store.getDiskBytes() - store.getResumeDataBytes()) / getLiveBytes());
            }
        }
        System.out.printf(
                "  disk/live mean %.2f max %.2f, resume data %.1f B/op, bucket compaction %.1f us/op%n",
                diskRatios.getAverage(),
                diskRatios.getMax(),
                (double) (store.getResumeDataBytes() - startResumeBytes) / operationCount,
                compactionNanos / 1e3 / operationCount);
        maxChurnBytes = diskRatios.getMax() * getLiveBytes();
        System.out.println(Families.ALL.stream()
                .map(family -> "  %s %d MB"
                        .formatted(family.name(), store.getDatabase().getDiskBytes(family) / 1_000_000))
                .collect(Collectors.joining()));
    }

    private void compactFully() {
        applyBatch(List.of());
        new Compactor(store).compactBuckets(new CompactionBounds(lastOpId, lastOpId), Integer.MAX_VALUE);
        var collector = new PackCollector(store);
        collector.regroupJournal();
        if (!collector.listExtents().isEmpty()) {
            collector.collectExtents(collector.listExtents(), () -> {});
        }
        store.flush();
        store.reclaimDiskSpace();
        double compactedBytes = store.getDiskBytes() - store.getResumeDataBytes();
        System.out.printf(
                "compacted/live %.2f, max under churn/compacted %.2f%n",
                compactedBytes / getLiveBytes(), maxChurnBytes / compactedBytes);
    }

    private void readSummaries() {
        for (int count = 0; count < SUMMARY_COUNT; count++) {
            try (StoreView view = store.openView()) {
                String bucket = formatBucket(random.nextInt(bucketCount));
                checkState(
                        view.readSummaries(List.of(bucket), lastOpId)
                                        .get(0)
                                        .orElseThrow()
                                        .lastOpId()
                                > 0,
                        "bucket=%s is empty",
                        bucket);
            }
        }
    }

    /** Downloads each bucket in random order and checks the size of every resulting row. */
    private void downloadBuckets() {
        List<Integer> buckets =
                new ArrayList<>(IntStream.range(0, bucketCount).boxed().toList());
        Collections.shuffle(buckets, random);
        long downloadedBytes = 0;
        int[] downloadedRowBytes = new int[rowBytes.length];
        for (int bucket : buckets) {
            BucketPage page = new BucketPage(formatBucket(bucket), List.of(), 0, Bytes.EMPTY, true);
            while (page.hasMore()) {
                try (StoreView view = store.openView()) {
                    page = view.readPages(List.of(page.getNextRange()), lastOpId, 1 << 20, bounds)
                            .get(0)
                            .orElseThrow();
                }
                for (Operation operation : page.operations()) {
                    if (operation.rowKey().length() > 0) {
                        downloadedBytes += operation.data().length();
                        downloadedRowBytes[
                                Integer.parseInt(
                                        RowKey.decode(operation.rowKey()).subkey())] = operation
                                .data()
                                .length();
                    }
                }
            }
        }
        checkState(
                Arrays.equals(downloadedRowBytes, rowBytes),
                "row=%s differs",
                Arrays.mismatch(downloadedRowBytes, rowBytes));
        System.out.printf("  download/live %.2f%n", (double) downloadedBytes / getLiveBytes());
    }

    /** Buckets follow Zipf(0.6) and the rows of a bucket Zipf(1), both by their continuous approximation. */
    private Operation createRandomOperation() {
        int bucket = (int) (HOT_SHARE * bucketCount * Math.pow(random.nextDouble(), 2.5));
        int row = (int) Math.pow(ROWS_PER_BUCKET + 1, random.nextDouble()) - 1;
        return createOperation(bucket * ROWS_PER_BUCKET + row, random.nextInt(10) == 0);
    }

    private Operation createOperation(int row, boolean isRemove) {
        rowBytes[row] = isRemove ? 0 : (int) (MEDIAN_ROW_BYTES * Math.exp(0.5 * random.nextGaussian()));
        return new Operation(
                formatBucket(row / ROWS_PER_BUCKET),
                ++lastOpId,
                isRemove ? Operation.Kind.REMOVE : Operation.Kind.PUT,
                random.nextInt(),
                new RowKey(
                                "work_orders",
                                "65f1c2aa" + Long.toHexString(row * 0x9E3779B97F4A7C15L),
                                Integer.toString(row))
                        .encode(),
                Bytes.wrap(text, random.nextInt(text.length - rowBytes[row]), rowBytes[row]));
    }

    private void applyBatch(List<Operation> operations) {
        if (PLAIN_PUTS) {
            try (RocksBatch batch = store.getDatabase().createBatch()) {
                operations.forEach(operation -> batch.put(
                        RocksFamily.DEFAULT,
                        new BucketKeys(operation.bucket()).getPayloadKey(operation.opId()),
                        PayloadReader.encodeUnpacked(operation)));
                batch.commit();
            }
            return;
        }
        long checkpointId = ((lastOpId >> 16) + 12) << 16;
        logIndex++;
        store.applyEntry(new FeedEntry(
                new StreamHead(
                        new LogPosition(logIndex, 0),
                        lastOpId,
                        snapshotComplete ? checkpointId : 0,
                        logIndex,
                        StreamState.STREAMING),
                operations,
                List.of()));
        lastOpId = checkpointId;
    }

    private long getLiveBytes() {
        return Arrays.stream(rowBytes).asLongStream().sum();
    }

    private static String formatBucket(int bucket) {
        return "work_orders|0[\"client-" + bucket + "\"]";
    }

    private byte[] generateRandomBytes() {
        byte[] bytes = new byte[32 << 20];
        for (int index = 0; index < bytes.length; index++) {
            // A row that starts with 0xFF must have a valid RowHeader.
            bytes[index] = (byte) random.nextInt(0xFF);
        }
        return bytes;
    }

    /** Returns independent letters like the simulator's text, which DEFLATE compresses by about 2.2. */
    private byte[] generateLetters() {
        byte[] letters = new byte[8 << 20];
        for (int index = 0; index < letters.length; index++) {
            letters[index] = (byte) ('0' + 64 * Math.pow(random.nextDouble(), 8));
        }
        return letters;
    }

    /** Returns JSON-like text that LZ4 compresses by about 1.6 and zstd by about 2.3. */
    private byte[] generateText() {
        var builder = new StringBuilder();
        for (int field = 0; builder.length() < 32 << 20; field++) {
            builder.append("\"measured_value_")
                    .append(field % 20)
                    .append("\":\"")
                    .append(Long.toString(random.nextLong() >>> 1, 36))
                    .append(Integer.toString(random.nextInt() >>> 1, 36))
                    .append("\",");
        }
        return builder.toString().getBytes(UTF_8);
    }
}
