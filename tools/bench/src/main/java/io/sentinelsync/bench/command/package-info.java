/** The {@code bench} command and its options. */
package io.sentinelsync.bench.command;
