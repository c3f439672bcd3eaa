/** The admin port: API, metrics, health probes and dashboard. */
package io.sentinelsync.server.admin;
