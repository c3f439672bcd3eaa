/** RocksDB databases for state that a replicated log can replay. */
package io.sentinelsync.rocksdb;
