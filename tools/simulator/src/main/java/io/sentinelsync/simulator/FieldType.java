package io.sentinelsync.simulator;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The type of a generated field. */
public enum FieldType {
    /** 16 ASCII characters. */
    @JsonProperty("string")
    STRING,
    @JsonProperty("int")
    INT,
    @JsonProperty("bool")
    BOOL,
    /** A BSON date. */
    @JsonProperty("timestamp")
    TIMESTAMP,
    /** Four integers named a to d. */
    @JsonProperty("object")
    OBJECT,
    /** Eight integers. */
    @JsonProperty("array")
    ARRAY,
    /** A string that pads the document to its size. */
    @JsonProperty("text")
    TEXT,
    /** A string of JSON records that pads the document to its size, and compresses as real documents do. */
    @JsonProperty("json")
    JSON,
    /** Binary data that pads the document to its size. */
    @JsonProperty("binary")
    BINARY
}
