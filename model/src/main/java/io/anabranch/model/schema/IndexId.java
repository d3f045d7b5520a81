package io.anabranch.model.schema;

/** The identity of an index or a primary key. */
public record IndexId(long value) {}
