package io.sentinelsync.bench.monitor;

import io.sentinelsync.bench.EpochClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The current CPU rate and memory of one process, from successive readings. Thread-safe. */
final class ProcessUsage {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s*(\\d+)");

    private long readingMicros;
    private double cpuSeconds;
    private double cores;
    private double residentBytes;

    /** Records a reading. A lower CPU time means that the process was restarted. */
    synchronized void recordReading(double newCpuSeconds, double newResidentBytes) {
        long nowMicros = EpochClock.getMicros();
        boolean isRestarted = newCpuSeconds < cpuSeconds;
        cores = readingMicros == 0
                ? 0
                : (newCpuSeconds - (isRestarted ? 0 : cpuSeconds)) / EpochClock.toSeconds(nowMicros - readingMicros);
        readingMicros = nowMicros;
        cpuSeconds = newCpuSeconds;
        residentBytes = newResidentBytes;
    }

    synchronized void recordAbsence() {
        cores = 0;
        residentBytes = 0;
    }

    void readLocalProcess(long pid) {
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresentOrElse(
                        cpuTime -> recordReading(cpuTime.toNanos() / 1e9, readResidentBytes(pid)), this::recordAbsence);
    }

    /** Returns 0 if the process has ended or the system has no /proc. */
    private static double readResidentBytes(long pid) {
        try {
            Matcher matcher = RESIDENT_KIB.matcher(Files.readString(Path.of("/proc", Long.toString(pid), "status")));
            return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024.0 : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    synchronized double getCores() {
        return cores;
    }

    synchronized double getResidentMb() {
        return residentBytes / 1e6;
    }
}
