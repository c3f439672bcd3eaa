package io.sentinelsync.source;

import java.util.Set;

/**
 * A listing, and the lookup of one key in each of some collections that followed it on the same server.
 *
 * @param collectionsWithoutKey the collections that lacked their key
 */
public record CatalogCheck(CollectionListing listing, Set<String> collectionsWithoutKey) {}
