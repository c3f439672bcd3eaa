package io.sentinelsync.control.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.trace.TraceBatch;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Adds to the trace the intervals in which this process or its machine was stalled, with their cause. Its thread wakes
 * 50 times a second, so it runs only while somebody reads the trace. Without Linux's proc file system, every stall
 * except the collector's counts as the host's. Thread-safe.
 */
public final class StallSampler {
    private static final long SLEEP_NANOS = MILLISECONDS.toNanos(20);
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(3);
    private static final long COUNTER_PERIOD_NANOS = MILLISECONDS.toNanos(100);
    private static final long THREAD_LISTING_PERIOD_NANOS = SECONDS.toNanos(30);
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final Pattern PRESSURE_TOTAL = Pattern.compile("total=(\\d+)");
    private static final Pattern RUN_TIME = Pattern.compile("^(\\d+)");
    private static final Pattern RUN_QUEUE_TIME = Pattern.compile("^\\d+ (\\d+)");

    private final TraceLog trace;

    /** The beans of a concurrent collector's cycles count time in which the application runs. */
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();

    @GuardedBy("this")
    private boolean isRunning;

    private volatile long readAtNanos;

    public StallSampler(TraceLog trace) {
        this.trace = trace;
    }

    /** Returns the events from {@code firstSequence} on, and samples stalls for the next 30 s. */
    public synchronized TraceBatch readTrace(long firstSequence) {
        readAtNanos = System.nanoTime();
        if (!isRunning) {
            isRunning = true;
            DaemonThreads.createFactory("stall-sampler")
                    .newThread(this::runLoop)
                    .start();
        }
        return trace.readEvents(firstSequence);
    }

    private void runLoop() {
        while (shouldContinue()) {
            List<Path> compactionThreads = listCompactionThreads();
            long listedAtNanos = System.nanoTime();
            Map<TracePoint, Long> previous = readCounters(compactionThreads);
            long startNanos = listedAtNanos;
            while (startNanos - listedAtNanos < THREAD_LISTING_PERIOD_NANOS) {
                long endNanos = samplePauses(startNanos);
                Map<TracePoint, Long> current = readCounters(compactionThreads);
                for (Map.Entry<TracePoint, Long> counter : current.entrySet()) {
                    long growthNanos = counter.getValue() - previous.getOrDefault(counter.getKey(), 0L);
                    if (2 * growthNanos >= endNanos - startNanos) {
                        trace.recordEvent(counter.getKey(), 0, endNanos - startNanos, endNanos);
                    }
                }
                previous = current;
                startNanos = endNanos;
            }
        }
    }

    private synchronized boolean shouldContinue() {
        isRunning = System.nanoTime() - readAtNanos < IDLE_TIMEOUT_NANOS;
        return isRunning;
    }

    /** Records the first collection or late wake-up of one counter period, and returns the time of the last wake-up. */
    private long samplePauses(long startNanos) {
        long collectorMillis = sumCollectorMillis();
        long runQueueNanos = readRunQueueNanos();
        long wokeAtNanos = startNanos;
        while (wokeAtNanos - startNanos < COUNTER_PERIOD_NANOS) {
            LockSupport.parkNanos(SLEEP_NANOS);
            long nowNanos = System.nanoTime();
            long lateNanos = nowNanos - wokeAtNanos - SLEEP_NANOS;
            wokeAtNanos = nowNanos;
            long collectionNanos = MILLISECONDS.toNanos(sumCollectorMillis() - collectorMillis);
            if (collectionNanos > 0) {
                // A collection that did not delay the wake-up ran at an unknown time of the sleep; assume its middle.
                long endNanos = lateNanos >= MIN_STALL_NANOS
                        ? nowNanos
                        : nowNanos - Math.max(0, SLEEP_NANOS - collectionNanos) / 2;
                trace.recordEvent(TracePoint.COLLECTOR, 0, Math.max(collectionNanos, lateNanos), endNanos);
                break;
            }
            if (lateNanos >= MIN_STALL_NANOS) {
                boolean hasQueued = 2 * (readRunQueueNanos() - runQueueNanos) >= lateNanos;
                trace.recordEvent(hasQueued ? TracePoint.RUN_QUEUE : TracePoint.HOST, 0, lateNanos, nowNanos);
                break;
            }
        }
        return wokeAtNanos;
    }

    private long sumCollectorMillis() {
        return collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    private static long readRunQueueNanos() {
        return readNumber(Path.of("/proc/thread-self/schedstat"), RUN_QUEUE_TIME);
    }

    /** Returns the total time of each cause so far, in nanoseconds. */
    private static Map<TracePoint, Long> readCounters(List<Path> compactionThreads) {
        return Map.of(
                TracePoint.RUN_QUEUE,
                1000 * readNumber(Path.of("/proc/pressure/cpu"), PRESSURE_TOTAL),
                TracePoint.DISK,
                1000 * readNumber(Path.of("/proc/pressure/io"), PRESSURE_TOTAL),
                TracePoint.COMPACTION,
                compactionThreads.stream()
                        .mapToLong(thread -> readNumber(thread.resolve("schedstat"), RUN_TIME))
                        .sum());
    }

    private static List<Path> listCompactionThreads() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(thread -> readText(thread.resolve("comm")).startsWith("rocksdb:"))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of();
        }
    }

    private static long readNumber(Path file, Pattern pattern) {
        Matcher matcher = pattern.matcher(readText(file));
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    /** Returns no text for a thread that has ended, or a file that this system lacks. */
    private static String readText(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return new String(input.readNBytes(128), UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
