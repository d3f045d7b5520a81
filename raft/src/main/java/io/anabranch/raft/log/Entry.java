package io.anabranch.raft.log;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;

/** One entry of a replicated log. */
public record Entry(long term, Kind kind, Bytes data) {
  /** Segments store the ordinal, so new kinds go last. */
  public enum Kind {
    /** A leader's first entry. It voids the fragments of a command that was left unfinished. */
    @WireTag(0xe656a5)
    TERM_START,
    /** A leading piece of a large command. */
    @WireTag(0x5aeeff)
    FRAGMENT,
    /** A command, or its last piece. */
    @WireTag(0x855b95)
    COMMAND
  }

  /** Returns the size on disk, which also stands for the size in memory and on the wire. */
  public int bytes() {
    return Segment.RECORD_HEADER_BYTES + data.length();
  }
}
