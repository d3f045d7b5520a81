package io.anabranch.store;

/** Names a durable, unchanging view of some trees. */
public record FreezeId(long value) {}
