package io.anabranch.base;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whether bulk work on files goes through the operating system's page cache. Work that is large
 * would push out the pages that writes read. And a virtual machine must ask its host for each new
 * page, which took a fifth of a build's time (journal/direct-builds.md).
 */
public enum Caching {
  CACHED,
  DIRECT;

  /** A direct read or write starts at a multiple of this, and so does its end. */
  public static final int PAGE_BYTES = 4 << 10;

  private static final long MOST_CACHED_BYTES = 512 << 20;

  private static final OpenOption DIRECT_OPTION = directOption();

  /** Chooses for work on so many bytes. */
  public static Caching of(long bytes) {
    return bytes > MOST_CACHED_BYTES ? DIRECT : CACHED;
  }

  /**
   * Opens an existing file past the cache. Returns nothing if that is not wanted, or if the file
   * system cannot do it.
   */
  public Optional<FileChannel> openDirect(Path file, OpenOption mode) {
    try {
      return this == DIRECT && PAGE_BYTES % Files.getFileStore(file).getBlockSize() == 0
          ? Optional.of(FileChannel.open(file, mode, DIRECT_OPTION))
          : Optional.empty();
    } catch (IOException | UnsupportedOperationException _) {
      // If the file itself is at fault, the caller's ordinary way to it says so.
      return Optional.empty();
    }
  }

  /** The JDK has this option only in a package that the compiler warns of. */
  private static OpenOption directOption() {
    try {
      return Stream.of(Class.forName("com.sun.nio.file.ExtendedOpenOption").getEnumConstants())
          .map(OpenOption.class::cast)
          .filter(option -> option.toString().equals("DIRECT"))
          .findFirst()
          .orElseThrow();
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the JDK lacks the module jdk.unsupported", e);
    }
  }
}
