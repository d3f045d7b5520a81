package io.anabranch.branching.past;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogTail;
import java.util.List;
import java.util.function.LongFunction;

/** Reads production's change log from newer entries to older ones, and checks its chain. Blocks. */
final class BackwardLog {
  private final LongFunction<List<LogEntry>> pageFrom;
  private final long end;
  private long position;
  private long checksum;

  /** Pages can only be read forwards, so this guesses how many entries the next will hold. */
  private int stride = 1000;

  /** Reads from a tail down to the entry after a position. */
  BackwardLog(LongFunction<List<LogEntry>> pageFrom, LogTail from, long end) {
    this.pageFrom = pageFrom;
    this.end = end;
    position = from.position();
    checksum = from.checksum();
  }

  long entriesLeft() {
    return position - end;
  }

  /** Returns some more entries, newest first. */
  List<LogEntry> next() {
    while (true) {
      int wanted = (int) Math.min(stride, entriesLeft());
      List<LogEntry> page = pageFrom.apply(position - wanted + 1);
      if (page.isEmpty()) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the change log no longer reaches back that far");
      }
      stride = page.size() - page.size() / 8;
      if (page.size() >= wanted) {
        List<LogEntry> entries = page.subList(0, wanted).reversed();
        entries.forEach(this::pass);
        return entries;
      }
    }
  }

  private void pass(LogEntry entry) {
    if (!entry.intact() || entry.position() != position || entry.tail().checksum() != checksum) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "the change log is not the mirror's at position " + position);
    }
    position--;
    checksum = entry.previousChecksum();
  }
}
