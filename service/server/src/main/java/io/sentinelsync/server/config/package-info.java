/** Reads and validates a node's YAML configuration. */
package io.sentinelsync.server.config;
