package io.sentinelsync.bench.monitor;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.HttpCaller;
import io.sentinelsync.core.NodeId;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** Measures CPU and memory: of local processes from the operating system, of remote nodes from their /metrics. */
public final class ResourceMonitor {
    private static final String CPU_METRIC = "process_cpu_time_ns_total";
    private static final String MEMORY_METRIC = "process_resident_memory_bytes";
    private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(3);

    private final SampleRecorder recorder;
    private final HttpCaller caller;
    private final Map<String, ProcessUsage> serviceUsages = new ConcurrentHashMap<>();
    private final Map<String, ProcessUsage> sourceUsages = new ConcurrentHashMap<>();
    private final Map<String, ProcessUsage> generatorUsages = new ConcurrentHashMap<>();
    private final Map<NodeId, Map<String, Double>> lastScrapes = new ConcurrentHashMap<>();
    private final StageHistograms stages = new StageHistograms();
    private final ByteCounters byteCounters = new ByteCounters();
    private long sampleMicros;

    public ResourceMonitor(SampleRecorder recorder, Optional<SSLContext> adminTls) {
        this.caller = HttpCaller.DEFAULT.withTls(adminTls.orElse(null)).withAcceptedTypes("text/plain");
        this.recorder = recorder;
    }

    /** Reads the local processes, given as IDs by name, and records one sample of each total. Calls must not overlap. */
    public void sampleUsage(
            Map<String, Long> servicePids, Map<String, Long> sourcePids, Map<String, Long> generatorPids) {
        long startMicros = sampleMicros;
        sampleMicros = EpochClock.getMicros();
        double serviceCores = sumCores(serviceUsages, servicePids);
        double sourceCores = sumCores(sourceUsages, sourcePids);
        double generatorCores = sumCores(generatorUsages, generatorPids);
        if (startMicros == 0) {
            return;
        }
        Measurements measurements = recorder.measurements();
        double seconds = EpochClock.toSeconds(sampleMicros - startMicros);
        measurements.recordValue(SeriesNames.GENERATOR_CORES, startMicros, generatorCores, seconds);
        if (!sourcePids.isEmpty()) {
            measurements.recordValue(SeriesNames.SOURCE_CORES, startMicros, sourceCores, seconds);
        }
        if (!serviceUsages.isEmpty()) {
            double residentMb = serviceUsages.values().stream()
                    .mapToDouble(ProcessUsage::getResidentMb)
                    .sum();
            recorder.recordServiceSample(Metric.SERVICE_CORES, -1, startMicros, serviceCores, seconds);
            recorder.recordServiceSample(Metric.SERVICE_MEMORY_MB, -1, startMicros, residentMb, seconds);
        }
        serviceUsages.forEach((node, usage) -> {
            measurements.recordValue(
                    SeriesNames.forNode(Metric.SERVICE_CORES, node), startMicros, usage.getCores(), seconds);
            measurements.recordValue(
                    SeriesNames.forNode(Metric.SERVICE_MEMORY_MB, node), startMicros, usage.getResidentMb(), seconds);
        });
    }

    private static double sumCores(Map<String, ProcessUsage> usages, Map<String, Long> pids) {
        pids.forEach((name, pid) ->
                usages.computeIfAbsent(name, key -> new ProcessUsage()).readLocalProcess(pid));
        return usages.values().stream().mapToDouble(ProcessUsage::getCores).sum();
    }

    /** Scrapes a node's stage histograms, its byte counters and, if {@code isRemote}, its CPU time, memory and restarts. */
    public void scrapeNode(ClusterDescriptor.ServiceNode node, String adminToken, boolean isRemote) {
        Map<String, Double> values = fetchMetrics(node, adminToken);
        double cpuSeconds = findValue(values, CPU_METRIC) / 1e9;
        if (values.isEmpty()) {
            if (isRemote) {
                Optional.ofNullable(serviceUsages.get(node.id().value())).ifPresent(ProcessUsage::recordAbsence);
            }
            return;
        }
        Map<String, Double> previous = Objects.requireNonNullElse(lastScrapes.put(node.id(), values), values);
        boolean isRestarted = findValue(values, CPU_METRIC) < findValue(previous, CPU_METRIC);
        int second = recorder.measurements().getSecond(EpochClock.getMicros());
        if (second > 0 && second <= recorder.fleet().getWorkload().durationSeconds()) {
            stages.addGrowth(isRestarted ? Map.of() : previous, values);
            byteCounters.addGrowth(isRestarted ? Map.of() : previous, values, recorder.measurements());
        }
        if (isRemote && cpuSeconds > 0) {
            serviceUsages
                    .computeIfAbsent(node.id().value(), key -> new ProcessUsage())
                    .recordReading(cpuSeconds, findValue(values, MEMORY_METRIC));
            if (isRestarted) {
                recordRestart(node.id());
            }
        }
    }

    public void recordRestart(NodeId node) {
        Measurements measurements = recorder.measurements();
        // An exit during the warm-up or the drain counts too.
        int lastSecond = (int) Math.ceil(recorder.fleet().getWorkload().durationSeconds()) - 1;
        int second = Math.max(0, Math.min(lastSecond, measurements.getSecond(EpochClock.getMicros())));
        measurements
                .getSeries(SeriesNames.forNode(Metric.UNPLANNED_RESTARTS, node.value()))
                .recordValue(second, 1, 1);
    }

    private static double findValue(Map<String, Double> values, String metric) {
        return values.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(metric))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    /** Returns the values of interest by series name with labels, or none if the node does not answer. */
    private Map<String, Double> fetchMetrics(ClusterDescriptor.ServiceNode node, String adminToken) {
        String body = caller.withBearerToken(adminToken)
                .sendRequest("GET", URI.create(node.adminUrl()).resolve("/metrics"), Bytes.EMPTY, SCRAPE_TIMEOUT)
                .thenApply(response -> response.body().toUtf8())
                .exceptionally(failure -> "")
                .join();
        return body.lines()
                .filter(line -> line.startsWith(StageHistograms.METRIC)
                        || ByteCounters.isCounted(line)
                        || line.startsWith(CPU_METRIC)
                        || line.startsWith(MEMORY_METRIC))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(line.substring(line.lastIndexOf(' ')))));
    }

    public Map<String, StageHistograms.Stage> summarizeStages() {
        return stages.summarizeStages();
    }
}
