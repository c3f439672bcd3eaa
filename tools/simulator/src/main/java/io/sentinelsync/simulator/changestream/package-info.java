/** Change cursors and their resume tokens. */
package io.sentinelsync.simulator.changestream;
