package io.sentinelsync.rules;

/** A client table or, if {@code lookup}, the lookup rows that come from the collection {@code name}. */
public record OutputTable(String name, boolean lookup) {
    @Override
    public String toString() {
        return (lookup ? "the lookup of " : "the table ") + name;
    }
}
