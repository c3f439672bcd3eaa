package io.sentinelsync.bench.run;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.sentinelsync.bench.workload.Workload.Budget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Gives the service nodes, the source and the generator disjoint cores. {@code cores} is empty if nothing is pinned. */
record CoreAssignment(Budget budget, List<Integer> cores) {
    private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");

    /** Pins only if the budget names the source's and the generator's cores, and this machine has them all. */
    static CoreAssignment create(Budget budget, boolean isPinningRequested) throws IOException {
        Path status = Path.of("/proc/self/status");
        Matcher matcher = ALLOWED_CORES.matcher(Files.exists(status) ? Files.readString(status) : "");
        List<Integer> cores = new ArrayList<>();
        if (isPinningRequested && budget.sourceCores() > 0 && budget.generatorCores() > 0 && matcher.find()) {
            for (String range : Splitter.on(',').split(matcher.group(1))) {
                List<Integer> bounds = Splitter.on('-')
                        .splitToStream(range)
                        .map(Integer::valueOf)
                        .toList();
                IntStream.rangeClosed(bounds.get(0), bounds.get(bounds.size() - 1))
                        .forEach(cores::add);
            }
        }
        int requiredCount = budget.nodes() * budget.coresPerNode() + budget.sourceCores() + budget.generatorCores();
        return new CoreAssignment(budget, cores.size() >= requiredCount ? cores : List.of());
    }

    boolean isPinned() {
        return !cores.isEmpty();
    }

    List<String> getNodePrefix(int nodeIndex) {
        return createPrefix(nodeIndex * budget.coresPerNode(), budget.coresPerNode());
    }

    List<String> getSourcePrefix() {
        return createPrefix(budget.nodes() * budget.coresPerNode(), budget.sourceCores());
    }

    List<String> getGeneratorPrefix() {
        return createPrefix(budget.nodes() * budget.coresPerNode() + budget.sourceCores(), budget.generatorCores());
    }

    private List<String> createPrefix(int offset, int count) {
        return isPinned()
                ? List.of(
                        "taskset",
                        "-c",
                        cores.subList(offset, offset + count).stream()
                                .map(String::valueOf)
                                .collect(joining(",")))
                : List.of();
    }
}
