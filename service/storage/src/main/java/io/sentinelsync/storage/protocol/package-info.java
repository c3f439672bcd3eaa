/** The RPC methods of a storage node. */
package io.sentinelsync.storage.protocol;
