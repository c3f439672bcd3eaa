/** The sentinel-sync command. */
package io.sentinelsync.cli;
