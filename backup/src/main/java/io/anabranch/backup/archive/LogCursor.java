package io.anabranch.backup.archive;

import io.anabranch.base.Bytes;
import java.util.Optional;

/** A place in a shard's saved log, which is in the shard's own encoding. */
public interface LogCursor {
  /** Finds the place at which a base was taken. */
  interface Opener {
    LogCursor at(BaseFiles base);
  }

  LogEnd end();

  /**
   * Goes on through a file's entries, at most to a position. Returns nothing if they are damaged,
   * or do not go on from here.
   */
  Optional<LogCursor> past(Bytes entries, long through);
}
