package io.sentinelsync.control.clients;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.NodeId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives each offline entry a copy on a second gateway, so that the list survives the loss of one. It checks the entries in turn, and so also
 * replaces the copies of a lost gateway. Not thread-safe.
 */
final class ClientCopier {
    private static final int BATCH_SIZE = 2000;

    private final ClusterClient cluster;
    private final ClientStore store;
    private @Nullable ClientKey lastKey;

    ClientCopier(ClusterClient cluster, ClientStore store) {
        this.cluster = cluster;
        this.store = store;
    }

    /** Stores {@code copies} from another gateway. Call it on the store's writing thread. */
    static void storeCopies(ClientStore store, List<ClientEntry> copies) {
        List<ClientEntry> stored = store.readEntries(Lists.transform(copies, ClientEntry::key));
        Map<ClientKey, ClientEntry> storedByKey = Maps.uniqueIndex(stored, ClientEntry::key);
        store.replaceEntries(
                stored,
                copies.stream()
                        .map(copy -> {
                            ClientEntry previous = storedByKey.get(copy.key());
                            if (previous == null) {
                                return copy;
                            }
                            return previous.isOffline() ? previous.mergeWith(copy) : previous.addHistory(copy);
                        })
                        .toList());
        // A merged entry can supersede the original, which its gateway then deletes.
        store.flushWrites();
    }

    /** Continues the scan of the previous call with one batch. Blocks. */
    void copyEntries() {
        MetadataView metadata = cluster.metadata().getView();
        List<NodeRecord> peers = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.GATEWAY)
                        && !node.failed()
                        && !node.id().equals(cluster.nodeId()))
                .toList();
        if (peers.isEmpty() || !metadata.isEnabled(FeatureLevel.LEVEL_7)) {
            return;
        }
        List<ClientEntry> entries = store.readEntriesAfter(lastKey, BATCH_SIZE);
        List<ClientEntry> offline =
                entries.stream().filter(ClientEntry::isOffline).toList();
        if (!offline.isEmpty()) {
            Map<NodeId, List<ClientEntry>> responses = cluster.callLiveNodes(
                            peers,
                            ClientMethods.READ_ENTRIES,
                            List.copyOf(Lists.transform(offline, ClientEntry::key)),
                            ClientMethods.CALL_TIMEOUT)
                    .join();
            if (responses.size() < peers.size()) {
                // A gateway that only restarts keeps its copies, and each restart would otherwise add more.
                return;
            }
            sendCopies(
                    offline, responses.values().stream().flatMap(List::stream).toList(), peers);
        }
        lastKey =
                entries.size() < BATCH_SIZE ? null : entries.get(BATCH_SIZE - 1).key();
    }

    private void sendCopies(List<ClientEntry> entries, List<ClientEntry> peerEntries, List<NodeRecord> peers) {
        ListMultimap<ClientKey, ClientEntry> peerEntriesByKey = Multimaps.index(peerEntries, ClientEntry::key);
        ListMultimap<NodeRecord, ClientEntry> copies = ArrayListMultimap.create();
        for (ClientEntry entry : entries) {
            if (peerEntriesByKey.get(entry.key()).stream().noneMatch(other -> other.includes(entry))) {
                copies.put(
                        peers.get(Hashing.consistentHash(entry.key().userKey(), peers.size())),
                        entry.toCopy(cluster.nodeId()));
            }
        }
        // The next scan repeats a call that fails.
        copies.keySet().stream()
                .map(peer -> cluster.callLiveNodes(
                        List.of(peer),
                        ClientMethods.WRITE_COPIES,
                        List.copyOf(copies.get(peer)),
                        ClientMethods.CALL_TIMEOUT))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
