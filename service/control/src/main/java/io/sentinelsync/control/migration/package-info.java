/** Deploys rule sets and moves their tablets from one stream to the next. */
package io.sentinelsync.control.migration;
