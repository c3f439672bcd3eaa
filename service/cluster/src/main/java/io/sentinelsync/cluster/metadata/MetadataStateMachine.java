package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.raft.LogStateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The metadata on a voter. */
final class MetadataStateMachine implements LogStateMachine {
    static final Bytes ACCEPTED = Bytes.fromUtf8("accepted");

    /** Exceeds the commands that can commit while one is being resent. */
    private static final int RECENT_COMMAND_COUNT = 8192;

    private static final int RECENT_IMAGE_COUNT = 32;

    private final Path file;
    private final Set<Long> recentCommandIds = new LinkedHashSet<>();
    private final Queue<MetadataImage> recentImages = new ConcurrentLinkedQueue<>();
    private final Runnable onChange;
    private volatile MetadataImage image = MetadataImage.EMPTY;
    private long lastUpdateVersion;
    private long flushedVersion;

    /** {@code onChange} runs after each change and each loss of leadership. */
    MetadataStateMachine(Path file, Runnable onChange) throws IOException {
        this.file = file;
        this.onChange = onChange;
        loadState();
    }

    MetadataImage getImage() {
        return image;
    }

    /** Returns the changes since the image with {@code baseCommandId}, or everything if that image is not recent. */
    MetadataImage.Delta computeDelta(long baseCommandId) {
        MetadataImage base = recentImages.stream()
                .filter(recent -> recent.commandId() == baseCommandId)
                .findAny()
                .orElse(MetadataImage.EMPTY);
        return image.computeDelta(base);
    }

    @Override
    public long getDurableIndex() {
        return flushedVersion;
    }

    @Override
    public Bytes apply(long index, Bytes entry) {
        MetadataLogCommand command = MetadataLogCommand.decodeCommand(entry);
        if (recentCommandIds.contains(command.id())) {
            return ACCEPTED;
        }
        MetadataChanges changes;
        if (command instanceof MetadataLogCommand.Update update) {
            if (lastUpdateVersion > update.baseVersion()) {
                return Bytes.EMPTY;
            }
            lastUpdateVersion = index;
            changes = update.changes();
        } else {
            changes = ((MetadataLogCommand.Append) command).computeChanges(image.view(), index);
        }
        recentCommandIds.add(command.id());
        if (recentCommandIds.size() > RECENT_COMMAND_COUNT) {
            recentCommandIds.remove(recentCommandIds.iterator().next());
        }
        long clusterId = image.clusterId() == 0 ? command.id() : image.clusterId();
        publishImage(new MetadataImage(clusterId, command.id(), image.view().applyChanges(index, changes)));
        return ACCEPTED;
    }

    @Override
    public long flush() {
        if (flushedVersion != image.view().getVersion()) {
            try {
                flushedVersion = writeState(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return flushedVersion;
    }

    @Override
    public long writeRaftSnapshot(Path directory) throws IOException {
        return writeState(directory.resolve("state"));
    }

    @Override
    public void installRaftSnapshot(Path directory) throws IOException {
        DurableFiles.writeFile(file, Bytes.wrap(Files.readAllBytes(directory.resolve("state"))));
        loadState();
    }

    @Override
    public void reset() throws IOException {
        MetadataFile.EMPTY.writeFile(file);
        loadState();
    }

    @Override
    public void onLeadershipLost() {
        onChange.run();
    }

    private long writeState(Path target) throws IOException {
        new MetadataFile(image, lastUpdateVersion, List.copyOf(recentCommandIds)).writeFile(target);
        return image.view().getVersion();
    }

    private void loadState() throws IOException {
        MetadataFile stored = MetadataFile.readFile(file);
        lastUpdateVersion = stored.lastUpdateVersion();
        flushedVersion = stored.image().view().getVersion();
        recentCommandIds.clear();
        recentCommandIds.addAll(stored.recentCommandIds());
        publishImage(stored.image());
    }

    private void publishImage(MetadataImage newImage) {
        image = newImage;
        recentImages.add(newImage);
        if (recentImages.size() > RECENT_IMAGE_COUNT) {
            recentImages.remove();
        }
        onChange.run();
    }
}
