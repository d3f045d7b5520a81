package io.anabranch.branching.log;

/**
 * The end of a run of the change log.
 *
 * @param checksum of the last entry, which covers all earlier ones
 */
public record LogTail(long position, long checksum, long epochMillis) {
  public static final LogTail START = new LogTail(0, 0, 0);
}
