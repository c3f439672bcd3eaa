/** Reads raw BSON documents as SQL values and JSON. */
package io.sentinelsync.rules.bson;
