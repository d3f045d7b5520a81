package io.anabranch.branching.backup;

import io.anabranch.backup.archive.BaseFiles;
import io.anabranch.backup.archive.LogCursor;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import java.util.Optional;
import java.util.function.Consumer;

/** How far a backup's log has been followed from its base, by a restore or a check. */
public record SavedLog(LogTail tail) implements LogCursor {
  /** The first field of {@link Exported}, whose schema may be large. */
  private record ExportedStart(LogTail tail) {}

  public static SavedLog at(BaseFiles base) {
    return new SavedLog(Wire.decodeStart(ExportedStart.class, base.tables()).tail());
  }

  @Override
  public LogEnd end() {
    return new LogEnd(tail.position(), tail.checksum());
  }

  @Override
  public Optional<LogCursor> past(Bytes entries, long through) {
    return past(entries, through, _ -> {}).map(LogCursor.class::cast);
  }

  /** Also hands over each entry that it passes. */
  Optional<SavedLog> past(Bytes entries, long through, Consumer<LogEntry> passed) {
    LogTail reached = tail;
    for (LogEntry entry : new LogRun(entries).entries()) {
      if (!entry.intact()) {
        return Optional.empty();
      }
      if (entry.position() > tail.position() && entry.position() <= through) {
        if (!entry.follows(reached)) {
          return Optional.empty();
        }
        reached = entry.tail();
        passed.accept(entry);
      }
    }
    return Optional.of(new SavedLog(reached));
  }
}
