/** Filters, projections, updates and aggregation stages. */
package io.sentinelsync.simulator.query;
