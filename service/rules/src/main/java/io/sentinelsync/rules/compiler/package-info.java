/** Compiles a rules file to a {@link io.sentinelsync.rules.plan.Plan}. */
package io.sentinelsync.rules.compiler;
