package io.sentinelsync.gateway.sync;

import java.util.HashMap;
import java.util.Map;

/**
 * Paces the work that each user's sessions cause on a rule set actor's executor, as a leaky bucket. Work is charged after it is
 * done, because only a resolution reveals its cost. The limiter's memory is proportional to the recently active users.
 */
final class UserWorkLimiter {
    private static final int BURST_SECONDS = 5;

    private final Map<Long, Long> unitsByUser = new HashMap<>();
    private final long unitsPerTick;
    private final long maxUnits;

    UserWorkLimiter(int maxUnitsPerSecond) {
        unitsPerTick = RuleSetActor.computeShareOfTick(maxUnitsPerSecond);
        maxUnits = (long) BURST_SECONDS * maxUnitsPerSecond;
    }

    boolean allowsWork(long userKey) {
        return unitsByUser.getOrDefault(userKey, 0L) < maxUnits;
    }

    void chargeWork(long userKey, long units) {
        if (units > 0) {
            unitsByUser.merge(userKey, units, Long::sum);
        }
    }

    void onTick() {
        unitsByUser.replaceAll((userKey, units) -> units - unitsPerTick);
        unitsByUser.values().removeIf(units -> units <= 0);
    }
}
