/** The sentinel writer's decisions, without I/O or a clock, so that simulations run the production code. */
package io.sentinelsync.sentinel.protocol;
