/** The status command and its text format. */
package io.sentinelsync.cli.status;
