package io.anabranch.store;

/** Names a tree. The same id means the same content on every replica of a shard. */
public record TreeId(long value) {}
