package io.sentinelsync.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ThreadFactory;

/** Names the threads of executors. A pool that allocates Netty buffers uses Netty's factory, whose threads cache them. */
public final class DaemonThreads {
    private DaemonThreads() {}

    /** A {@code %d} in {@code nameFormat} is replaced by the thread's index. */
    public static ThreadFactory createFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat(nameFormat)
                .build();
    }
}
