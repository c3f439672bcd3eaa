/** A backup of all nodes of a running cluster, whose storage matches its logs. */
package io.sentinelsync.control.backup;
