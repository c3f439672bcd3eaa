package io.sentinelsync.cluster.metadata;

import static com.google.common.base.Preconditions.checkState;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * A view with the identity of its history, as a node stores it.
 *
 * @param clusterId the random ID of the cluster's first command; 0 before it
 * @param commandId the random ID of the command that produced the view
 */
record MetadataImage(long clusterId, long commandId, MetadataView view) {
    static final MetadataImage EMPTY = new MetadataImage(0, 0, MetadataView.EMPTY);

    /**
     * The difference between two images. A {@code baseCommandId} of 0 stands for the empty image.
     *
     * @param featureLevel the new image's level, written as the format version. A release that does not support the level
     *     therefore refuses its own copy of the metadata at its start, before it opens any other data
     */
    record Delta(
            FeatureLevel featureLevel,
            long clusterId,
            long baseCommandId,
            long commandId,
            long version,
            MetadataChanges changes) {
        void writeTo(BinaryWriter writer) {
            changes.writeTo(writer.writeByte(featureLevel.value())
                    .writeLong(clusterId)
                    .writeLong(baseCommandId)
                    .writeLong(commandId)
                    .writeLong(version));
        }

        static Delta readFrom(BinaryReader reader) {
            return new Delta(
                    new FeatureLevel(reader.readByte()).checkSupported(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    MetadataChanges.readFrom(reader));
        }
    }

    Delta computeDelta(MetadataImage base) {
        MetadataChanges changes =
                base.commandId == commandId ? new MetadataChanges() : view.computeChangesSince(base.view);
        return new Delta(view.getFeatureLevel(), clusterId, base.commandId, commandId, view.getVersion(), changes);
    }

    MetadataImage applyDelta(Delta delta) {
        if (delta.commandId == commandId) {
            return this;
        }
        checkState(
                delta.baseCommandId == 0 || delta.baseCommandId == commandId,
                "baseCommandId=%s differs from commandId=%s",
                delta.baseCommandId,
                commandId);
        MetadataView base = delta.baseCommandId == 0 ? MetadataView.EMPTY : view;
        return new MetadataImage(delta.clusterId, delta.commandId, base.applyChanges(delta.version, delta.changes));
    }
}
