package io.sentinelsync.bench.trace;

import io.sentinelsync.core.trace.TracePoint;

/** An event of {@code node}, at a time of the benchmark's clock. An interval's {@code value} is its start. */
record TraceEvent(String node, TracePoint point, long key, long value, long timeMicros) {}
