/** Keeps a repair of the sentinel from replicating a database that has lost most of its documents. */
package io.sentinelsync.sentinel.loss;
