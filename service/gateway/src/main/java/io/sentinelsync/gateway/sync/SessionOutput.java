package io.sentinelsync.gateway.sync;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;

/** The transport of one {@link Session}. Called on the actor's executor; no method blocks. */
public interface SessionOutput {
    /** The order in which lines of different connections are written. */
    enum Priority {
        /** A checkpoint for which the client is waiting after an edit. */
        CONFIRMATION,
        LIVE,
        /** Pages from storage, which are worth compressing. */
        BULK
    }

    /** Starts a successful response. Precedes all lines. */
    void startResponse();

    /** Starts a successful response before the client's timeout, unless it has started or failed by then. */
    void scheduleResponseStart();

    /** Queues {@code lines} for one socket write, and takes ownership of the list. */
    void sendLines(List<SyncLine> lines, Priority priority);

    /** Gives the queued lines the priority of a confirmation, which has to wait for them. */
    default void expediteLines() {}

    /** Makes the transport report a slow client before the kernel has buffered seconds of data for it. */
    default void limitBuffering() {}

    /** Returns false while too many bytes are unsent. When that ends, the transport calls {@link Session#resumeOutput}. */
    boolean isWritable();

    /** Ends the response. The client receives the cause if the transport can still carry it. */
    void failResponse(ServiceException failure);

    String describeTransport();

    /** Returns the state that operators see for a session that has sent all its lines. */
    default String describeDelivery() {
        return ClientObservation.CURRENT;
    }
}
