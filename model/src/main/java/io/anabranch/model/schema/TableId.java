package io.anabranch.model.schema;

/** A table's identity, which outlives its name. */
public record TableId(long value) {}
