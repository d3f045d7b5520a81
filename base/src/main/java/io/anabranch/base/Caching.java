package io.anabranch.base;

/**
 * Whether bulk work on files goes through the operating system's page cache. Work that is large
 * would push out the pages that writes read. And a virtual machine must ask its host for each new
 * page, which took a fifth of a build's time (journal/direct-builds.md).
 */
public enum Caching {
  CACHED,
  DIRECT;

  private static final long MOST_CACHED_BYTES = 512 << 20;

  /** Chooses for work on so many bytes. */
  public static Caching of(long bytes) {
    return bytes > MOST_CACHED_BYTES ? DIRECT : CACHED;
  }
}
