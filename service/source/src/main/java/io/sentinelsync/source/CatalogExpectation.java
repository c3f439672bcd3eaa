package io.sentinelsync.source;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What a stream finds in the source unless a collection was dropped, renamed or truncated without events. Equal
 * expectations have equal hashes, and a bump names an expectation by its hash. Immutable.
 */
public final class CatalogExpectation {
    private final CollectionFilter filter;
    private final ImmutableSortedMap<String, String> identities;
    private final ImmutableSortedMap<String, DocumentKey> keys;
    private final long hash;

    /**
     * @param identities the identity, by name, of every existing collection that {@code filter} selects
     * @param keys an existing key for each of some of these collections
     */
    public CatalogExpectation(CollectionFilter filter, Map<String, String> identities, Map<String, DocumentKey> keys) {
        this.filter = new CollectionFilter(filter.names(), filter.prefixes(), Map.of());
        this.identities = ImmutableSortedMap.copyOf(identities);
        this.keys = ImmutableSortedMap.copyOf(keys);
        var writer = new BinaryWriter();
        writeTo(writer);
        hash = writer.toBytes().computeHash();
    }

    public long getHash() {
        return hash;
    }

    public CollectionFilter getFilter() {
        return filter;
    }

    public ImmutableSortedMap<String, String> getIdentities() {
        return identities;
    }

    public ImmutableSortedMap<String, DocumentKey> getKeys() {
        return keys;
    }

    /** Returns whether {@code listing}, the identities by name, lacks an expected collection or has another in its place. */
    boolean hasReplacedCollection(Map<String, String> listing) {
        return !listing.entrySet().containsAll(identities.entrySet());
    }

    /** Returns whether {@code listing} has a selected collection that is not expected. */
    boolean hasNewCollection(Map<String, String> listing) {
        return listing.keySet().stream()
                .anyMatch(name -> !identities.containsKey(name) && filter.matchesCollection(name));
    }

    /** Returns whether the filter can select a collection beyond those of {@link #getIdentities}. */
    public boolean allowsNewCollection() {
        return filter.canSelectOtherThan(identities::containsKey);
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeStrings(filter.names()).writeStrings(filter.prefixes());
        writeMap(identities, (identity, output) -> output.writeString(identity), writer);
        writeMap(keys, DocumentKey::writeTo, writer);
    }

    public static CatalogExpectation readFrom(BinaryReader reader) {
        return new CatalogExpectation(
                new CollectionFilter(reader.readStrings(), reader.readStrings(), Map.of()),
                readMap(BinaryReader::readString, reader),
                readMap(DocumentKey::readFrom, reader));
    }

    private static <T> void writeMap(Map<String, T> map, BiConsumer<T, BinaryWriter> valueWriter, BinaryWriter writer) {
        writer.writeList(
                map.entrySet(),
                (entry, output) -> valueWriter.accept(entry.getValue(), output.writeString(entry.getKey())));
    }

    private static <T> Map<String, T> readMap(Function<BinaryReader, T> valueReader, BinaryReader reader) {
        return ImmutableSortedMap.copyOf(
                reader.readList(input -> Map.entry(input.readString(), valueReader.apply(input))));
    }
}
