package io.anabranch.net;

/**
 * Counts the packets with data that a machine has sent so far.
 *
 * @param lost those that were lost on the way to a peer that is alive, and were sent again
 */
public record Packets(long sent, long lost) {
  public static final Packets NONE = new Packets(0, 0);
}
