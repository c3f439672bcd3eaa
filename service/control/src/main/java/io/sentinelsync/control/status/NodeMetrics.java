package io.sentinelsync.control.status;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates a node's meter registry. */
public final class NodeMetrics {
    /** Eleven bounds in each decade from 0.1 ms to 100 s, among them the targets 50 ms, 250 ms and 2 s. */
    private static final double[] LATENCY_BOUNDS_NANOS = IntStream.rangeClosed(5, 10)
            .mapToDouble(exponent -> Math.pow(10, exponent))
            .flatMap(decade ->
                    DoubleStream.of(1, 1.2, 1.5, 1.7, 2, 2.5, 3, 4, 5, 6, 8).map(step -> Math.rint(step * decade)))
            .toArray();

    private NodeMetrics() {}

    public static PrometheusMeterRegistry createRegistry(Path dataDirectory) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.config().meterFilter(new MeterFilter() {
            private final Properties helpTexts = readHelpTexts();

            @Override
            public Meter.Id map(Meter.Id id) {
                return id.getDescription() != null
                        ? id
                        : new Meter.Id(
                                id.getName(),
                                Tags.of(id.getTagsAsIterable()),
                                id.getBaseUnit(),
                                helpTexts.getProperty(id.getName()),
                                id.getType());
            }

            @Override
            public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
                return id.getName().contains(".confirmation")
                        ? DistributionStatisticConfig.builder()
                                .percentilesHistogram(false)
                                .serviceLevelObjectives(LATENCY_BOUNDS_NANOS)
                                .build()
                                .merge(config)
                        : config;
            }
        });
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new ProcessorMetrics(),
                        new DiskSpaceMetrics(dataDirectory.toFile()))
                .forEach(binder -> binder.bindTo(registry));
        Gauge.builder("process.resident.memory", () -> 1024 * readProcessField("status", "VmRSS:"))
                .baseUnit("bytes")
                .register(registry);
        FunctionCounter.builder("process.disk.written", registry, unused -> readProcessField("io", "write_bytes:"))
                .baseUnit("bytes")
                .register(registry);
        DeviceMetrics.registerWrittenBytes(dataDirectory, registry);
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            // Counting lists one descriptor for each client, which is too costly to repeat for every scrape.
            Gauge.builder(
                            "process.files.open",
                            Suppliers.<Number>memoizeWithExpiration(
                                    system::getOpenFileDescriptorCount, Duration.ofSeconds(30)))
                    .baseUnit("files")
                    .register(registry);
            Gauge.builder("process.files.max", system::getMaxFileDescriptorCount)
                    .baseUnit("files")
                    .register(registry);
        }
        return registry;
    }

    private static Properties readHelpTexts() {
        try (InputStream input = Resources.getResource(NodeMetrics.class, "/metric-help.properties")
                .openStream()) {
            var helpTexts = new Properties();
            helpTexts.load(input);
            return helpTexts;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the number after {@code label} in a file of /proc/self, or NaN on a system without that file. */
    private static double readProcessField(String fileName, String label) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self", fileName))) {
            return lines.filter(line -> line.startsWith(label))
                    .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
