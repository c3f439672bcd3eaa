/** The commands that the tools archive adds. */
package io.sentinelsync.commands;
