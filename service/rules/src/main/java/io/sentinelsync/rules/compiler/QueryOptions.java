package io.sentinelsync.rules.compiler;

import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * The context in which a query is compiled.
 *
 * @param commonTables the common table expressions in scope, by lower-case name
 * @param warnings receives a message and its character offset in the query
 */
record QueryOptions(
        QueryDialect dialect,
        DatabaseQualifiers qualifiers,
        boolean hasFixedJsonExtract,
        Map<String, ParsedQuery> commonTables,
        ObjIntConsumer<String> warnings) {}
