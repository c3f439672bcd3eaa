package io.sentinelsync.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * A collection whose initial documents are computed instead of stored.
 *
 * @param ownerCountsByRegion owners are numbered from 0, consecutively by region
 * @param fields the fields that follow {@link DocumentGenerator#STANDARD_FIELDS}, generated in name order
 * @param compressionRatio the ratio of raw to DEFLATE-compressed padding; text cannot go below about 1.3
 */
public record SeededCollection(
        String name,
        List<Integer> ownerCountsByRegion,
        int documentsPerOwner,
        RandomValue sizeBytes,
        Map<String, FieldType> fields,
        double compressionRatio) {
    public SeededCollection {
        ownerCountsByRegion = List.copyOf(ownerCountsByRegion);
        fields = ImmutableSortedMap.copyOf(fields);
        checkArgument(
                documentsPerOwner >= 0 && ownerCountsByRegion.stream().allMatch(count -> count >= 0),
                "collection=%s has a negative documentsPerOwner or owner count.",
                name);
        checkArgument(
                Collections.disjoint(fields.keySet(), DocumentGenerator.STANDARD_FIELDS),
                "fields=%s of collection=%s must not include any of %s.",
                fields.keySet(),
                name,
                DocumentGenerator.STANDARD_FIELDS);
    }
}
