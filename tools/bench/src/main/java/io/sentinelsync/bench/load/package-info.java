/** Open-loop schedules of backend writes, edits and connections. */
package io.sentinelsync.bench.load;
