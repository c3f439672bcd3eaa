package io.sentinelsync.ingest.spool;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.source.CollectionFilter;
import java.util.HashMap;
import java.util.Map;

/** The counters that a spool holds, by the collections that their segments cover. Nobody modifies the ranges. */
public record HeldEvents(Map<CollectionFilter, RangeSet<Long>> countersByCoverage) {
    /** Returns the counters from which a stream that reads {@code collections} can continue. */
    public RangeSet<Long> selectCounters(CollectionFilter collections) {
        RangeSet<Long> selected = TreeRangeSet.create();
        countersByCoverage.forEach((coverage, counters) -> {
            if (coverage.equals(collections) || coverage.covers(collections)) {
                selected.addAll(counters);
            }
        });
        return selected;
    }

    /** Returns the counters that both hold, and for which {@code other} has further collections. */
    public RangeSet<Long> findIncompleteCounters(HeldEvents other) {
        RangeSet<Long> incomplete = TreeRangeSet.create();
        other.countersByCoverage.forEach((coverage, counters) -> {
            RangeSet<Long> missing = TreeRangeSet.create(counters);
            missing.removeAll(selectCounters(coverage));
            incomplete.addAll(missing);
        });
        incomplete.removeAll(selectCounters(CollectionFilter.NONE).complement());
        return incomplete;
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeVarLong(countersByCoverage.size());
        countersByCoverage.forEach((coverage, counters) -> {
            writer.writeStrings(coverage.names()).writeStrings(coverage.prefixes());
            writer.writeVarLong(counters.asRanges().size());
            counters.asRanges()
                    .forEach(range -> writer.writeVarLong(range.lowerEndpoint()).writeVarLong(range.upperEndpoint()));
        });
    }

    public static HeldEvents readFrom(BinaryReader reader) {
        Map<CollectionFilter, RangeSet<Long>> counters = new HashMap<>();
        for (int count = reader.readVarInt(); count > 0; count--) {
            counters.put(
                    CollectionFilter.of(reader.readStrings(), reader.readStrings()),
                    TreeRangeSet.create(
                            reader.readList(unused -> Range.closedOpen(reader.readVarLong(), reader.readVarLong()))));
        }
        return new HeldEvents(counters);
    }
}
