/** Checks tablets' observations against the source's commit order. It shares no logic with the service. */
package io.sentinelsync.bench.check;
