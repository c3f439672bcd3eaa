/** Evaluates a plan on documents and on requests. */
package io.sentinelsync.rules.runtime;
