/**
 * The sentinel document, whose counter orders all streams: its format, the epochs that keep the counter rising after
 * damage, and the service that merges barrier and checkpoint requests into bumps.
 */
package io.sentinelsync.sentinel;
