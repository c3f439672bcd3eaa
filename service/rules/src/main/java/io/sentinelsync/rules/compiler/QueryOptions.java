package io.sentinelsync.rules.compiler;

import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * The context in which a query is compiled.
 *
 * @param checksQualifiers whether a qualifier that does not match {@code database} is an error
 * @param commonTables the common table expressions in scope, by lower-case name
 * @param warnings receives a message and its character offset in the query
 */
record QueryOptions(
        QueryDialect dialect,
        String database,
        boolean checksQualifiers,
        boolean hasFixedJsonExtract,
        Map<String, ParsedQuery> commonTables,
        ObjIntConsumer<String> warnings) {}
