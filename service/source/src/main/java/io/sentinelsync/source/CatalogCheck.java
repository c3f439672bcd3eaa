package io.sentinelsync.source;

import java.util.Set;

/**
 * The lookup of one key in each of some collections, and the listing that followed it on the same server.
 *
 * @param collectionsWithoutKey the collections that lacked their key
 */
public record CatalogCheck(CollectionListing listing, Set<String> collectionsWithoutKey) {}
