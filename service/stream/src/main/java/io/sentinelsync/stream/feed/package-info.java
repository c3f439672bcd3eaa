/** Subscriptions to the committed entries of stream logs, for storage nodes and gateways. */
package io.sentinelsync.stream.feed;
