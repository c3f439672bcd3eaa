/** The intermediate representation of rules, the same for all dialects. */
package io.sentinelsync.rules.plan;
