package io.sentinelsync.gateway.transport;

import io.netty.channel.EventLoop;

/** The queues of one event loop. They are separate, so that a mass reconnection delays no checkpoint request. */
record RequestQueues(RequestQueue connects, RequestQueue checkpointRequests) {
    RequestQueues(EventLoop loop) {
        this(new RequestQueue(loop, System::nanoTime), new RequestQueue(loop, System::nanoTime));
    }
}
