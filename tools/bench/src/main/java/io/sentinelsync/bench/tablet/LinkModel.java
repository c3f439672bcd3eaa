package io.sentinelsync.bench.tablet;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.workload.Workload.Alternation;
import io.sentinelsync.bench.workload.Workload.Link;
import java.util.random.RandomGenerator;

/** Computes when bytes arrive over one tablet's link. No I/O or clock; not thread-safe. */
final class LinkModel {
    private static final double MICROS_PER_BYTE_AT_1_KBIT = 8000;
    private static final int MIN_BUFFER_BYTES = 16 * 1024;
    private static final int MAX_BUFFER_BYTES = 1024 * 1024;

    private final RandomGenerator random;
    private Link link = Link.UNLIMITED;
    private long downloadEndMicros;
    private long uploadEndMicros;
    private long lastArrivalMicros;
    private long stallStartMicros;
    private long stallEndMicros;

    LinkModel(RandomGenerator random) {
        this.random = random;
    }

    void setLink(Link newLink, long nowMicros) {
        link = newLink;
        stallStartMicros = nowMicros;
        stallEndMicros = nowMicros;
    }

    /** Returns when {@code byteCount} bytes that the server sent at {@code nowMicros} have reached the tablet. */
    long receiveBytes(int byteCount, long nowMicros) {
        downloadEndMicros =
                computeTransferEnd(Math.max(nowMicros, downloadEndMicros), byteCount, link.downKbitPerSecond());
        lastArrivalMicros = Math.max(lastArrivalMicros, downloadEndMicros + drawOneWayMicros());
        return lastArrivalMicros;
    }

    /** Returns when {@code byteCount} bytes that the tablet sends at {@code nowMicros} have reached the server. */
    long sendBytes(int byteCount, long nowMicros) {
        uploadEndMicros = computeTransferEnd(Math.max(nowMicros, uploadEndMicros), byteCount, link.upKbitPerSecond());
        return uploadEndMicros + drawOneWayMicros();
    }

    long drawOneWayMicros() {
        return Math.round((link.roundTripMillis() + link.jitterMillis() * random.nextDouble()) * 500);
    }

    /** Returns when the link has carried everything passed to {@link #receiveBytes}. */
    long getDownloadEndMicros() {
        return downloadEndMicros;
    }

    /** Returns a socket buffer size for about 100 ms of transfer, or 0 if the link is too fast to need a limit. */
    int getReceiveBufferBytes() {
        double byteCount = 100_000 / MICROS_PER_BYTE_AT_1_KBIT * link.downKbitPerSecond();
        return byteCount > MAX_BUFFER_BYTES ? 0 : Math.max(MIN_BUFFER_BYTES, (int) byteCount);
    }

    private long computeTransferEnd(long startMicros, int byteCount, double kbitPerSecond) {
        long timeMicros = startMicros;
        long remainingMicros = Math.round(byteCount * MICROS_PER_BYTE_AT_1_KBIT / kbitPerSecond);
        Alternation stalls = link.stalls();
        while (stalls != null && timeMicros + remainingMicros >= stallStartMicros) {
            if (timeMicros >= stallEndMicros) {
                stallStartMicros = stallEndMicros
                        + 1
                        + EpochClock.toMicros(stalls.activeSeconds().sample(random));
                stallEndMicros = stallStartMicros
                        + EpochClock.toMicros(stalls.inactiveSeconds().sample(random));
            } else {
                remainingMicros -= Math.max(0, stallStartMicros - timeMicros);
                timeMicros = stallEndMicros;
            }
        }
        return timeMicros + remainingMicros;
    }
}
