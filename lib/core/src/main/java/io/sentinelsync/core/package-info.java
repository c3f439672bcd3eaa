/** Value types and binary encoding that all modules share. */
package io.sentinelsync.core;
