package io.sentinelsync.source;

import java.util.List;

/**
 * The input of a round.
 *
 * @param awaited the expectations of the streams for which the next bump carries checkpoint requests
 * @param others the remaining expectations. The round reads none of their keys, and only reports their replaced collections
 */
public record RoundRequest(List<CatalogExpectation> awaited, List<CatalogExpectation> others) {}
