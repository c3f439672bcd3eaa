package io.sentinelsync.source;

import org.bson.BsonType;

/** The first byte of each value in a {@link DocumentKey}, ascending in the source's order of types. */
final class KeyTags {
    static final int END = 0;
    static final int MIN_KEY = 1;
    static final int UNDEFINED = 2;
    static final int NULL = 3;
    static final int NUMBER = 4;
    static final int STRING = 5;
    static final int DOCUMENT = 6;
    static final int ARRAY = 7;
    static final int BINARY = 8;
    static final int OBJECT_ID = 9;
    static final int BOOLEAN = 10;
    static final int DATE_TIME = 11;
    static final int TIMESTAMP = 12;
    static final int REGULAR_EXPRESSION = 13;
    static final int DB_POINTER = 14;
    static final int JAVASCRIPT = 15;
    static final int JAVASCRIPT_WITH_SCOPE = 16;
    static final int MAX_KEY = 17;

    /** Within text, precedes a byte of value 0 or 1, which is stored plus one so that END stays the lowest byte. */
    static final int TEXT_ESCAPE = 1;

    private KeyTags() {}

    static int getTag(BsonType type) {
        return switch (type) {
            case END_OF_DOCUMENT -> END;
            case MIN_KEY -> MIN_KEY;
            case UNDEFINED -> UNDEFINED;
            case NULL -> NULL;
            case INT32, INT64, DOUBLE, DECIMAL128 -> NUMBER;
            case STRING, SYMBOL -> STRING;
            case DOCUMENT -> DOCUMENT;
            case ARRAY -> ARRAY;
            case BINARY -> BINARY;
            case OBJECT_ID -> OBJECT_ID;
            case BOOLEAN -> BOOLEAN;
            case DATE_TIME -> DATE_TIME;
            case TIMESTAMP -> TIMESTAMP;
            case REGULAR_EXPRESSION -> REGULAR_EXPRESSION;
            case DB_POINTER -> DB_POINTER;
            case JAVASCRIPT -> JAVASCRIPT;
            case JAVASCRIPT_WITH_SCOPE -> JAVASCRIPT_WITH_SCOPE;
            case MAX_KEY -> MAX_KEY;
        };
    }
}
