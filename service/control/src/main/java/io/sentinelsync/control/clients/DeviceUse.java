package io.sentinelsync.control.clients;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import java.util.List;

/** The last contact of one user on one device. An SDK keeps its client ID when another user signs in. */
record DeviceUse(ClientKey key, long contactAtMillis, boolean isConnected) {
    /** A client ID with more users is a constant of an application, or of a database that was copied to many devices. */
    static final int MAX_USERS_PER_DEVICE = 100;

    static DeviceUse fromEntry(ClientEntry entry) {
        return new DeviceUse(entry.key(), entry.contactAtMillis(), !entry.isOffline());
    }

    /** Returns whether a later user has taken over the device of {@code entry}. {@code uses} are all gateways' uses of that device. */
    static boolean hasLaterUser(ClientEntry entry, List<DeviceUse> uses) {
        boolean isOneDevice = !entry.clientId().isEmpty()
                && uses.stream().map(DeviceUse::key).distinct().count() <= MAX_USERS_PER_DEVICE
                && uses.stream()
                                .filter(DeviceUse::isConnected)
                                .map(DeviceUse::key)
                                .distinct()
                                .count()
                        <= 1;
        return isOneDevice
                && entry.isOffline()
                && uses.stream()
                        .anyMatch(use -> !use.key().equals(entry.key())
                                && (use.isConnected() || use.contactAtMillis() > entry.contactAtMillis()));
    }

    static DeviceUse readFrom(BinaryReader reader) {
        return new DeviceUse(ClientKey.readFrom(reader), reader.readVarLong(), reader.readBoolean());
    }

    BinaryWriter writeTo(BinaryWriter writer) {
        return key.writeTo(writer).writeVarLong(contactAtMillis).writeBoolean(isConnected);
    }
}
