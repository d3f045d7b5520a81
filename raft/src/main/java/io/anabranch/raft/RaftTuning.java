package io.anabranch.raft;

import java.time.Duration;

/**
 * A group's sizes. Tests shrink them to reach rare paths often.
 *
 * @param fragmentBytes the most that one entry or one message carries
 * @param segmentBytes the size of a log file
 * @param cacheBytes how much of the log's applied tail stays in memory
 * @param retainBytes how much log is kept for lagging peers, and how much more may build up before
 *     the state machine is asked to flush
 * @param betweenInspections how often a replica reads its files through unasked
 */
public record RaftTuning(
    int fragmentBytes,
    int segmentBytes,
    long cacheBytes,
    long retainBytes,
    Duration betweenInspections,
    ReadSharing readSharing) {
  public static final RaftTuning DEFAULT = new RaftTuning(256 << 10, 8 << 20, 4 << 20, 64 << 20);

  public RaftTuning(int fragmentBytes, int segmentBytes, long cacheBytes, long retainBytes) {
    this(fragmentBytes, segmentBytes, cacheBytes, retainBytes, Duration.ofDays(3));
  }

  public RaftTuning(
      int fragmentBytes,
      int segmentBytes,
      long cacheBytes,
      long retainBytes,
      Duration betweenInspections) {
    this(
        fragmentBytes,
        segmentBytes,
        cacheBytes,
        retainBytes,
        betweenInspections,
        ReadSharing.UNDER_LOAD);
  }

  public RaftTuning with(ReadSharing sharing) {
    return new RaftTuning(
        fragmentBytes, segmentBytes, cacheBytes, retainBytes, betweenInspections, sharing);
  }
}
