package io.sentinelsync.bench.workload;

/** Multiplies the time that elapses inside {@code window} by {@code factor}. */
public record TimeCompression(Interval window, double factor) {
    public static final TimeCompression NONE = new TimeCompression(new Interval(0, 0), 1);

    public double compressTime(double second) {
        double secondsInWindow = Math.max(0, Math.min(second, window.end()) - window.start());
        return second - secondsInWindow * (1 - factor);
    }

    double compressDuration(double startSecond, double seconds) {
        return compressTime(startSecond + seconds) - compressTime(startSecond);
    }
}
