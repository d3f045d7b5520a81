package io.anabranch.raft.log;

import io.anabranch.base.Bytes;

/** One entry of a replicated log. */
public record Entry(long term, Kind kind, Bytes data) {
  /** Segments store the ordinal, so new kinds go last. */
  public enum Kind {
    /** A leader's first entry. It voids the fragments of a command that was left unfinished. */
    TERM_START,
    /** A leading piece of a large command. */
    FRAGMENT,
    /** A command, or its last piece. */
    COMMAND
  }

  /** Returns the size on disk, which also stands for the size in memory and on the wire. */
  public int bytes() {
    return Segment.RECORD_HEADER_BYTES + data.length();
  }
}
