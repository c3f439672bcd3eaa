/** Starts the gateway, and decides which clients it should hold. */
package io.sentinelsync.gateway.service;
