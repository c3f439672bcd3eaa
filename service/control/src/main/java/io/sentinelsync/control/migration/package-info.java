/** Deploys rule sets and moves their clients from one stream to the next. */
package io.sentinelsync.control.migration;
