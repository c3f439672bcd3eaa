/** SQL values and functions. */
package io.sentinelsync.rules.value;
