/** Reads BSON in place, without decoding it. */
package io.sentinelsync.bson;
