package io.sentinelsync.gateway.transport;

import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.sync.RuleSetHub;

/** A user whose token is valid for the rule set of {@code hub}. */
record Caller(AuthenticatedUser user, RuleSetHub hub) {}
