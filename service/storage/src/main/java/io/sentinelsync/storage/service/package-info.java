/** Starts the storage role, its client and its controllers. */
package io.sentinelsync.storage.service;
