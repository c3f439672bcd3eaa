package io.sentinelsync.gateway.transport;

import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.sync.RuleSetActor;

/** A user whose token is valid for the rule set of {@code actor}. */
record Caller(AuthenticatedUser user, RuleSetActor actor) {}
