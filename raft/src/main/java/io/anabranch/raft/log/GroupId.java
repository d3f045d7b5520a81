package io.anabranch.raft.log;

/**
 * The random number that tells a group from its namesake in another cluster.
 *
 * @param settled a majority has saved it, so every later leader has it too
 */
public record GroupId(long value, boolean settled) {}
