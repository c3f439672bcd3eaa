package io.sentinelsync.raft;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Keeps the hash of every applied entry, in a file after each flush. */
public final class ListStateMachine implements LogStateMachine {
    record State(long index, List<Long> hashes) {}

    final AtomicInteger installCount = new AtomicInteger();
    final List<String> leadershipEvents = new CopyOnWriteArrayList<>();
    volatile long purgeHold = Long.MAX_VALUE;
    volatile boolean failsApply;
    volatile Runnable verifier = () -> {};
    volatile boolean isRebuildable;
    public volatile boolean canLead = true;
    public volatile boolean isReducingBacklog;
    public volatile LongSupplier lowestReaderIndex = () -> Long.MAX_VALUE;
    volatile boolean hasDiskSpace = true;
    final List<Long> announcedHashes = Collections.synchronizedList(new ArrayList<>());
    volatile BiConsumer<Long, Bytes> commitListener = (entryIndex, entry) -> {};
    volatile Runnable beforeApply = () -> {};
    volatile Runnable beforeInstall = () -> {};

    /** Runs on the host's timer thread, once per tick while the member runs. */
    volatile Runnable onLeaderTick = () -> {};

    final AtomicLong diskWriteBytes = new AtomicLong();

    private final Path file;
    private final List<Long> hashes = new ArrayList<>();
    private long index;

    public ListStateMachine(Path file) throws IOException {
        this.file = file;
        loadState();
    }

    public synchronized List<Long> getHashes() {
        return List.copyOf(hashes);
    }

    @Override
    public long getDurableIndex() {
        return index;
    }

    @Override
    public synchronized Bytes apply(long entryIndex, Bytes entry) {
        beforeApply.run();
        checkState(!failsApply, "No space left on device");
        checkState(entryIndex > index, "entryIndex=%s does not exceed index=%s", entryIndex, index);
        index = entryIndex;
        hashes.add(entry.computeHash());
        commitListener.accept(entryIndex, entry);
        return Bytes.fromUtf8(Long.toString(entryIndex));
    }

    @Override
    public void onEntryCommitted(long entryIndex, Bytes entry) {
        announcedHashes.add(entry.computeHash());
        commitListener.accept(entryIndex, entry);
    }

    @Override
    public long flush() {
        try {
            DurableFiles.writeFile(file, Json.encode(new State(index, hashes)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Math.min(index, purgeHold);
    }

    @Override
    public long writeRaftSnapshot(Path directory) throws IOException {
        DurableFiles.writeFile(directory.resolve("nested/state"), Json.encode(new State(index, hashes)));
        Files.write(directory.resolve("empty"), new byte[0]);
        Files.write(
                directory.resolve("large"), TestGroup.createEntry(7, 5_000_000).toArray());
        return index;
    }

    @Override
    public void installRaftSnapshot(Path directory) throws IOException {
        beforeInstall.run();
        assertThat(directory.resolve("empty")).isEmptyFile();
        assertThat(directory.resolve("large"))
                .hasBinaryContent(TestGroup.createEntry(7, 5_000_000).toArray());
        Files.move(directory.resolve("nested/state"), file, StandardCopyOption.REPLACE_EXISTING);
        loadState();
        installCount.incrementAndGet();
    }

    @Override
    public void reset() throws IOException {
        Files.deleteIfExists(file);
        loadState();
    }

    @Override
    public void verifyState() {
        verifier.run();
    }

    @Override
    public boolean isRebuildable() {
        return isRebuildable;
    }

    @Override
    public boolean canLead() {
        return canLead;
    }

    @Override
    public boolean isBulkLoading() {
        onLeaderTick.run();
        return false;
    }

    @Override
    public boolean isReducingBacklog() {
        return isReducingBacklog;
    }

    @Override
    public void recordDiskWrite(long byteCount) {
        diskWriteBytes.addAndGet(byteCount);
    }

    @Override
    public boolean hasDiskSpace() {
        return hasDiskSpace;
    }

    @Override
    public long getLowestReaderIndex() {
        return lowestReaderIndex.getAsLong();
    }

    @Override
    public void onLeaderReady() {
        leadershipEvents.add("ready");
    }

    @Override
    public void onLeadershipLost() {
        leadershipEvents.add("lost");
    }

    private synchronized void loadState() throws IOException {
        State state = Files.exists(file)
                ? Json.decode(Bytes.wrap(Files.readAllBytes(file)), State.class)
                : new State(0, List.of());
        index = state.index();
        hashes.clear();
        hashes.addAll(state.hashes());
    }
}
