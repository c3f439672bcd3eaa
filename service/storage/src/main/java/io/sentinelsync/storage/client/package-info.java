/** Routes gateways' reads to replicas. */
package io.sentinelsync.storage.client;
