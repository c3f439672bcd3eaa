/** Options and input files that several commands share. */
package io.sentinelsync.cli.options;
