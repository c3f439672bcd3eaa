package io.sentinelsync.sentinel;

import com.google.common.base.Splitter;
import io.sentinelsync.source.SourceSettings;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * The part of a node's configuration that selects its source database. It contains no credentials or options.
 *
 * @param hosts the hosts of the URI in ascending order, in lower case and without the default port
 */
public record SourceAddress(List<String> hosts, String database) {
    public SourceAddress {
        hosts = List.copyOf(hosts);
    }

    /** Does not use the driver's parser, which needs a DNS lookup for a mongodb+srv URI. */
    public static SourceAddress fromSettings(SourceSettings settings) {
        String hostList = settings.uri().replaceFirst("(?s)^[^/]*//(?:[^/?]*@)?([^/?]*).*", "$1");
        return new SourceAddress(
                Splitter.on(',')
                        .splitToStream(hostList.toLowerCase(Locale.ROOT))
                        .map(host -> host.replaceFirst(":27017$", ""))
                        .sorted()
                        .toList(),
                settings.database());
    }

    /** A host belongs to one replica set, so two seed lists with a common host name the same source. */
    public boolean namesSameDatabase(SourceAddress other) {
        return database.equals(other.database) && !Collections.disjoint(hosts, other.hosts);
    }

    @Override
    public String toString() {
        return String.join(",", hosts) + "/" + database;
    }
}
