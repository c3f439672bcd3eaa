package io.sentinelsync.bench.generator;

import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/** The generators of one machine, run in parallel. The first failure ends each call. */
public final class GeneratorGroup implements AutoCloseable {
    private final List<Generator> generators = new CopyOnWriteArrayList<>();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("bench-generator-%d"));

    public void addGenerator(Generator generator) {
        generators.add(generator);
    }

    public void connectTablets() throws InterruptedException {
        callAll(generator -> () -> {
            generator.connectTablets();
            return generator;
        });
    }

    public List<Measurements.Totals> runLoad(long originMicros) throws InterruptedException {
        return callAll(generator -> () -> generator.runLoad(originMicros));
    }

    private <T> List<T> callAll(Function<Generator, Callable<T>> createTask) throws InterruptedException {
        var completions = new ExecutorCompletionService<T>(threads);
        generators.forEach(generator -> completions.submit(createTask.apply(generator)));
        List<T> results = new ArrayList<>();
        try {
            while (results.size() < generators.size()) {
                results.add(completions.take().get());
            }
        } catch (ExecutionException e) {
            throw ServiceException.from(e);
        }
        return results;
    }

    public void blockNode(String nodeId, Action.Direction direction, long untilMicros) {
        generators.forEach(generator -> generator.blockNode(nodeId, direction, untilMicros));
    }

    /** Returns the IDs of the generator processes and of this one. */
    public List<Long> listPids() {
        return Stream.concat(
                        Stream.of(ProcessHandle.current().pid()),
                        generators.stream().map(Generator::getPid))
                .distinct()
                .toList();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        generators.forEach(Generator::close);
    }
}
