package io.sentinelsync.control.clients;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.ClientObservation;
import org.jspecify.annotations.Nullable;

/**
 * What one gateway knows of one client. The components are those of {@link ClientObservation}, over all its connections.
 *
 * @param detail why the connection closed, or why its stream lags; can be empty
 * @param origin the gateway that served the client, if this is a copy of its entry. A copy needs feature level 7
 */
public record ClientEntry(
        ClientKey key,
        String userId,
        String clientId,
        String appMetadata,
        String ruleSet,
        long firstSeenAtMillis,
        long contactAtMillis,
        long syncedAtMillis,
        String state,
        String detail,
        @Nullable NodeId origin) {
    private static final int FORMAT_VERSION = 1;
    private static final int COPY_FORMAT_VERSION = 2;

    public ClientEntry(
            ClientKey key,
            String userId,
            String clientId,
            String appMetadata,
            String ruleSet,
            long firstSeenAtMillis,
            long contactAtMillis,
            long syncedAtMillis,
            String state,
            String detail) {
        this(
                key,
                userId,
                clientId,
                appMetadata,
                ruleSet,
                firstSeenAtMillis,
                contactAtMillis,
                syncedAtMillis,
                state,
                detail,
                null);
    }

    public static ClientEntry readFrom(BinaryReader reader) {
        int version = reader.readVersion("client entry", COPY_FORMAT_VERSION);
        return new ClientEntry(
                ClientKey.readFrom(reader),
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readString(),
                version == COPY_FORMAT_VERSION ? new NodeId(reader.readString()) : null);
    }

    public BinaryWriter writeTo(BinaryWriter writer) {
        key.writeTo(writer.writeByte(origin == null ? FORMAT_VERSION : COPY_FORMAT_VERSION))
                .writeString(userId)
                .writeString(clientId)
                .writeString(appMetadata)
                .writeString(ruleSet)
                .writeVarLong(firstSeenAtMillis)
                .writeVarLong(contactAtMillis)
                .writeVarLong(syncedAtMillis)
                .writeString(state)
                .writeString(detail);
        return origin == null ? writer : writer.writeString(origin.value());
    }

    /** Returns the entry that the gateway {@code holder} sends to another. */
    public ClientEntry toCopy(NodeId holder) {
        return new ClientEntry(
                key,
                userId,
                clientId,
                appMetadata,
                ruleSet,
                firstSeenAtMillis,
                contactAtMillis,
                syncedAtMillis,
                state,
                detail,
                requireNonNullElse(origin, holder));
    }

    boolean isCurrent() {
        return state.equals(ClientObservation.CURRENT);
    }

    boolean isOffline() {
        return state.equals(ClientObservation.OFFLINE);
    }

    /** A client that has never completed a checkpoint is stale since its first connect. */
    StalePosition getPosition() {
        return new StalePosition(syncedAtMillis > 0 ? syncedAtMillis : firstSeenAtMillis, key);
    }

    /** Returns whether this entry, and not {@code other}, describes the client's present state. */
    boolean isNewerThan(ClientEntry other) {
        return isCurrent() != other.isCurrent() ? isCurrent() : contactAtMillis > other.contactAtMillis;
    }

    /** Returns whether a merge of the two entries takes nothing that the list shows from {@code other}. */
    boolean supersedes(ClientEntry other) {
        return isNewerThan(other) && includes(other);
    }

    /** Returns whether this entry is a copy of {@code other}, or supersedes it. */
    boolean includes(ClientEntry other) {
        return !other.isNewerThan(this) && addHistory(other).getPosition().equals(getPosition());
    }

    ClientEntry mergeWith(ClientEntry other) {
        return other.isNewerThan(this) ? other.addHistory(this) : addHistory(other);
    }

    /** Keeps this entry's state, and combines its times with those of {@code other}. */
    ClientEntry addHistory(ClientEntry other) {
        return withTimes(
                Math.min(firstSeenAtMillis, other.firstSeenAtMillis),
                Math.max(contactAtMillis, other.contactAtMillis),
                Math.max(syncedAtMillis, other.syncedAtMillis));
    }

    /** A current entry is not rewritten while it stays current, so it takes its times from the last observation of all clients. */
    ClientEntry resolveTimes(long observedAtMillis) {
        return isCurrent()
                ? withTimes(
                        firstSeenAtMillis,
                        Math.max(contactAtMillis, observedAtMillis),
                        Math.max(syncedAtMillis, observedAtMillis))
                : this;
    }

    ClientEntry toOffline(String cause) {
        return new ClientEntry(
                key,
                userId,
                clientId,
                appMetadata,
                ruleSet,
                firstSeenAtMillis,
                contactAtMillis,
                syncedAtMillis,
                ClientObservation.OFFLINE,
                cause);
    }

    private ClientEntry withTimes(long firstSeenMillis, long contactMillis, long syncedMillis) {
        return new ClientEntry(
                key,
                userId,
                clientId,
                appMetadata,
                ruleSet,
                firstSeenMillis,
                contactMillis,
                syncedMillis,
                state,
                detail,
                origin);
    }
}
