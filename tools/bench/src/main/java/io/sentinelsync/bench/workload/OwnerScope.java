package io.sentinelsync.bench.workload;

/** Who owns and who receives the documents of a collection. */
public enum OwnerScope implements FormatName {
    OWN,
    CREW,
    REGION,
    GLOBAL,
    NONE
}
