package io.anabranch.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Whether bulk work on files goes through the operating system's page cache. Work that is large
 * would push out the pages that writes read. And a virtual machine must ask its host for each new
 * page, which took a fifth of a build's time (journal/direct-builds.md).
 */
public enum Caching {
  @WireTag(0x41d7b9)
  CACHED,

  /**
   * Syncing each cached piece of a growing file takes a commit of the file system's journal, for
   * which a log's sync then waits. Reading the file back brings it into the cache.
   */
  @WireTag(0x8e03f6)
  DIRECT_WRITES,

  @WireTag(0xd5629a)
  DIRECT;

  private static final Logger LOG = LoggerFactory.getLogger(Caching.class);
  private static final long MOST_CACHED_BYTES = 512 << 20;

  /**
   * Chooses for work on so many bytes, on the file system of a file that is not empty. Some have no
   * way past the cache, such as ZFS, and tmpfs before Linux 6.6. Only a read can tell. Blocks.
   */
  public static Caching of(long bytes, Path sample) {
    boolean large = bytes > MOST_CACHED_BYTES;
    try (var file = DirectFile.open(sample, StandardOpenOption.READ)) {
      file.read(ByteBuffer.allocate(1), 0);
      return large ? DIRECT : DIRECT_WRITES;
    } catch (IOException | UnsupportedOperationException e) {
      LOG.atLevel(large ? Level.WARN : Level.DEBUG)
          .log(
              "Bulk work goes through the page cache, since {} cannot be read past it: {}",
              sample,
              e.toString());
      return CACHED;
    }
  }
}
