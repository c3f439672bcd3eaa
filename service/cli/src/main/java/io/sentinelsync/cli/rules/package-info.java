/** The {@code rules} subcommands. */
package io.sentinelsync.cli.rules;
