package io.anabranch.store;

/** The positions that the change log holds; it is empty when first exceeds last. */
public record LogExtent(long first, long last, long bytes) {}
