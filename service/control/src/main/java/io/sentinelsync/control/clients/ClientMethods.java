package io.sentinelsync.control.clients;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The RPC methods of a gateway's {@link ClientStore}. They need feature level 6, unless they name another. */
final class ClientMethods {
    static final Duration CALL_TIMEOUT = FailureTimeouts.scaleMillis(2000);

    /** The arguments of {@link ClientStore#readPositions}. */
    record PositionRange(StalePosition previous, long maxMillis, int maxCount) {}

    private static final Codec<List<ClientEntry>> ENTRIES =
            createListCodec(ClientEntry::writeTo, ClientEntry::readFrom);

    static final RpcMethod<PositionRange, List<StalePosition>> READ_POSITIONS = new RpcMethod<>(
            "clients.readPositions",
            TrafficClass.BULK,
            new Codec<>(
                    (range, writer) -> range.previous()
                            .writeTo(writer)
                            .writeLong(range.maxMillis())
                            .writeInt(range.maxCount()),
                    reader -> new PositionRange(StalePosition.readFrom(reader), reader.readLong(), reader.readInt())),
            createListCodec(StalePosition::writeTo, StalePosition::readFrom));

    static final RpcMethod<List<ClientKey>, List<ClientEntry>> READ_ENTRIES = new RpcMethod<>(
            "clients.readEntries",
            TrafficClass.BULK,
            createListCodec(ClientKey::writeTo, ClientKey::readFrom),
            ENTRIES);

    /** The request is the user's key. */
    static final RpcMethod<Long, List<ClientEntry>> READ_USER_ENTRIES = new RpcMethod<>(
            "clients.readUserEntries",
            TrafficClass.BULK,
            new Codec<>((userKey, writer) -> writer.writeLong(userKey), BinaryReader::readLong),
            ENTRIES);

    /** The request has the devices' keys. Needs feature level 7. */
    static final RpcMethod<List<Long>, List<DeviceUse>> READ_DEVICE_USES = new RpcMethod<>(
            "clients.readDeviceUses",
            TrafficClass.BULK,
            createListCodec((deviceKey, writer) -> writer.writeLong(deviceKey), BinaryReader::readLong),
            createListCodec(DeviceUse::writeTo, DeviceUse::readFrom));

    /** Needs feature level 7. */
    static final RpcMethod<List<ClientEntry>, Boolean> WRITE_COPIES =
            new RpcMethod<>("clients.writeCopies", TrafficClass.BULK, ENTRIES, RpcMethod.ACKNOWLEDGEMENT);

    private ClientMethods() {}

    /** {@code store} can throw, which fails the call. {@code writeExecutor} runs on the store's writing thread. */
    static void registerMethods(Rpc rpc, Supplier<ClientStore> store, Executor executor, Executor writeExecutor) {
        rpc.register(
                READ_DEVICE_USES, deviceKeys -> supplyAsync(() -> store.get().readDeviceUses(deviceKeys), executor));
        rpc.register(
                WRITE_COPIES,
                copies -> supplyAsync(
                        () -> {
                            ClientCopier.storeCopies(store.get(), copies);
                            return true;
                        },
                        writeExecutor));
        rpc.register(
                READ_POSITIONS,
                range -> supplyAsync(
                        () -> store.get().readPositions(range.previous(), range.maxMillis(), range.maxCount()),
                        executor));
        rpc.register(
                READ_ENTRIES,
                keys -> supplyAsync(() -> resolveTimes(store.get(), open -> open.readEntries(keys)), executor));
        rpc.register(
                READ_USER_ENTRIES,
                userKey ->
                        supplyAsync(() -> resolveTimes(store.get(), open -> open.readUserEntries(userKey)), executor));
    }

    private static List<ClientEntry> resolveTimes(ClientStore store, Function<ClientStore, List<ClientEntry>> reader) {
        long observedAtMillis = store.getObservedAtMillis();
        return reader.apply(store).stream()
                .map(entry -> entry.resolveTimes(observedAtMillis))
                .toList();
    }

    private static <T> Codec<List<T>> createListCodec(
            BiConsumer<T, BinaryWriter> elementWriter, Function<BinaryReader, T> elementReader) {
        return new Codec<>(
                (elements, writer) -> writer.writeList(elements, elementWriter),
                reader -> reader.readList(elementReader));
    }
}
