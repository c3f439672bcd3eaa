package io.sentinelsync.gateway.sync;

import com.google.common.collect.MapMaker;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits each user to a quarter of a node's {@link SendBudget}, with the same reserves. A slow reader cannot be told from one that
 * wants to hold memory, so only this limit keeps one user from stopping all others. Thread-safe.
 */
public final class SendShares {
    private static final int USER_SHARE_DIVISOR = 4;

    private final SendBudget nodeBudget;

    /** A share exists while a session or a connection refers to it. */
    private final Map<Long, Share> sharesByUser = new MapMaker().weakValues().makeMap();

    private final Set<Share> blockedShares = ConcurrentHashMap.newKeySet();

    public SendShares(SendBudget nodeBudget) {
        this.nodeBudget = nodeBudget;
    }

    public SendBudget getNodeBudget() {
        return nodeBudget;
    }

    public Share getShare(long userKey) {
        return sharesByUser.computeIfAbsent(userKey, ignored -> new Share());
    }

    /** Returns the shares that have made a session wait since the last call. */
    public Set<Share> takeBlockedShares() {
        Set<Share> taken = new HashSet<>(blockedShares);
        blockedShares.removeAll(taken);
        return taken;
    }

    /** One user's access to the node's budget. Each method applies to both limits. */
    public final class Share {
        private final SendBudget userBudget = new SendBudget(nodeBudget.getMaxBytes() / USER_SHARE_DIVISOR);

        /** {@code largeByteCount} is the part of {@code byteCount} that {@link SendBudget#isLarge} applies to. */
        public void addBytes(long byteCount, long largeByteCount) {
            nodeBudget.addBytes(byteCount);
            userBudget.addBytes(byteCount);
            if (largeByteCount != 0) {
                nodeBudget.addLargeBytes(largeByteCount);
                userBudget.addLargeBytes(largeByteCount);
            }
        }

        /** Returns whether the user's own limit admits only confirmations. */
        public boolean isExhausted() {
            return userBudget.isExhausted();
        }

        boolean allowsTransfer(boolean isConfirmation) {
            return recordDecision(userBudget.allowsTransfer(isConfirmation))
                    && nodeBudget.allowsTransfer(isConfirmation);
        }

        boolean allowsLines(int byteCount, long earlierBytes, boolean isConfirmation) {
            return recordDecision(userBudget.allowsLines(byteCount, earlierBytes, isConfirmation))
                    && nodeBudget.allowsLines(byteCount, earlierBytes, isConfirmation);
        }

        private boolean recordDecision(boolean isAllowed) {
            if (!isAllowed) {
                blockedShares.add(this);
            }
            return isAllowed;
        }
    }
}
