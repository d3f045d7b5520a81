package io.anabranch.model.schema;

/** A column's identity, unique across tables and branches. */
public record ColumnId(long value) {}
