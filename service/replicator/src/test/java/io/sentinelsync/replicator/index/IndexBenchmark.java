package io.sentinelsync.replicator.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.RowKey;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Measures a document index with the peak's proportions: a large cold collection, and a hot one that gets the traffic.
 * Arguments: a directory, which is filled if it does not exist and is kept; the keys; the cache in MiB; the operations of
 * each phase. Every answer is checked.
 */
public final class IndexBenchmark {
    private static final String COLD = "closed_orders";
    private static final String HOT = "work_orders";
    private static final double HOT_SHARE = Integer.getInteger("hotPermille", 35) / 1000.0;
    private static final int DOCUMENTS_PER_OWNER = 90;
    private static final int SCAN_RANGE_COUNT = 12;
    private static final int BATCH_SIZE = 2000;
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** What one of the peak's streams writes between two flushes. */
    private static final int UPDATES_PER_FLUSH = 50_000;

    private final SplittableRandom random = new SplittableRandom();
    private final RocksIndex index;
    private final long hotCount;
    private final long coldCount;

    private IndexBenchmark(RocksIndex index, long keyCount) {
        this.index = index;
        hotCount = (long) (keyCount * HOT_SHARE);
        coldCount = keyCount - hotCount;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        long keyCount = Long.parseLong(arguments[1]);
        int operationCount = Integer.parseInt(arguments[3]);
        boolean isNew = !Files.exists(directory);
        try (var resources = new RocksResources(Long.parseLong(arguments[2]) << 20)) {
            long startNanos = System.nanoTime();
            try (var index =
                    new RocksIndex(resources, directory, Runnable::run, new IndexBudget(512 << 20, () -> 16))) {
                System.out.printf("open: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
                var benchmark = new IndexBenchmark(index, keyCount);
                if (isNew) {
                    measurePhase("load", keyCount, () -> {
                        benchmark.loadCollection(COLD, benchmark.coldCount);
                        benchmark.loadCollection(HOT, benchmark.hotCount);
                        index.flush();
                        waitForCompactions();
                    });
                }
                benchmark.measureTraffic(operationCount);
            }
        }
    }

    private void measureTraffic(int count) {
        measurePhase("skewed updates", count, () -> updateDocuments(count));
        measurePhase("skewed reads", count / 2, () -> readKeys(HOT, count / 2, this::drawHotDocument, true));
        measurePhase(
                "uniform cold reads",
                count / 20,
                () -> readKeys(COLD, count / 20, () -> random.nextLong(coldCount), true));
        for (String name : List.of("absent reads, with any filter build", "absent reads")) {
            measurePhase(name, count, () -> readKeys(HOT, count, this::drawHotDocument, false));
        }
        System.gc();
        System.out.printf(
                "disk: %d MB, heap: %d MB%n",
                index.getDiskBytes() / 1_000_000,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    }

    private static void measurePhase(String name, long operationCount, Runnable phase) {
        long startCpuNanos = SYSTEM.getProcessCpuTime();
        long startNanos = System.nanoTime();
        phase.run();
        System.out.printf(
                "%s: %.2f us CPU/op, %.0f op/s%n",
                name,
                (SYSTEM.getProcessCpuTime() - startCpuNanos) / 1e3 / operationCount,
                operationCount * 1e9 / (System.nanoTime() - startNanos));
    }

    /** Advances several key ranges in turns, as a scan on several nodes does. */
    private void loadCollection(String collection, long documentCount) {
        long rangeSize = documentCount / SCAN_RANGE_COUNT + 1;
        for (long offset = 0; offset < rangeSize; offset += BATCH_SIZE) {
            long batchOffset = offset;
            List<List<IndexChange>> batches = LongStream.range(0, SCAN_RANGE_COUNT)
                    .parallel()
                    .mapToObj(range -> LongStream.range(
                                    range * rangeSize + batchOffset,
                                    range * rangeSize + Math.min(rangeSize, batchOffset + BATCH_SIZE))
                            .mapToObj(document -> createChange(collection, document, 0))
                            .toList())
                    .toList();
            batches.forEach(index::writeChanges);
        }
    }

    private void updateDocuments(int count) {
        for (int written = 0; written < count; written += BATCH_SIZE) {
            List<IndexChange> changes = new ArrayList<>();
            while (changes.size() < BATCH_SIZE) {
                changes.add(createChange(HOT, drawHotDocument(), random.nextLong()));
            }
            changes.sort(Comparator.comparing(IndexChange::key));
            index.writeChanges(changes);
            if ((written + BATCH_SIZE) % UPDATES_PER_FLUSH == 0) {
                index.flush();
                waitForCompactions();
            }
        }
    }

    /** At the peak's rate every compaction ends before the next flush, so it cannot merge later files too. */
    private static void waitForCompactions() {
        long startCpuNanos;
        do {
            startCpuNanos = SYSTEM.getProcessCpuTime();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        } while (SYSTEM.getProcessCpuTime() - startCpuNanos > 10_000_000);
    }

    private void readKeys(String collection, int count, LongSupplier documents, boolean isPresent) {
        for (int read = 0; read < count; read++) {
            long document = documents.getAsLong();
            Bytes value = index.readValue(createKey(collection, document, isPresent ? 0 : random.nextInt(1, 256)));
            checkState(IndexRecords.hasRows(value) == isPresent, "document=%s has value=%s", document, value);
        }
    }

    /** Owners follow Zipf(0.6) and their documents Zipf(1). The multiplier scatters an owner's documents over all keys. */
    private long drawHotDocument() {
        long owner = (long) ((double) hotCount / DOCUMENTS_PER_OWNER * Math.pow(random.nextDouble(), 2.5));
        long rank = (long) Math.pow(DOCUMENTS_PER_OWNER + 1, random.nextDouble()) - 1;
        return (owner * DOCUMENTS_PER_OWNER + rank) * 2_654_435_761L % hotCount;
    }

    private static IndexChange createChange(String collection, long document, long version) {
        long hash = new SplittableRandom(document + version).nextLong();
        String id = "65f1c2aa" + HexFormat.of().toHexDigits(document << Byte.SIZE);
        var row = new Row(
                collection + "|0[\"client-" + Math.floorMod(document * 2_654_435_761L, 400_000) + "\"]",
                new RowKey(collection, id, "").encode(),
                Bytes.EMPTY,
                hash);
        return new IndexChange(createKey(collection, document, 0), IndexRecords.encodeRows(List.of(row)));
    }

    /** Has the size of an ObjectId's key. Only keys with a {@code lastByte} of 0 are stored. */
    private static Bytes createKey(String collection, long document, int lastByte) {
        Bytes id = new BinaryWriter(13)
                .writeByte(7)
                .writeInt(0x65f1c2aa)
                .writeLong(document << Byte.SIZE | lastByte)
                .toBytes();
        return IndexKeys.encodeDocumentKey(collection, new DocumentKey(id));
    }
}
