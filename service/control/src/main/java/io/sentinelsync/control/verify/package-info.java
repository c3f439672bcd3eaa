/** Online comparison of a stream's stored copies with each other and with the source. */
package io.sentinelsync.control.verify;
