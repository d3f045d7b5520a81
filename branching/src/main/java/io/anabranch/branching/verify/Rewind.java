package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogTail;
import io.anabranch.model.row.JoinedCursor;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.TableId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The before-images from production's own log that take its rows back to a held branch's position.
 */
final class Rewind {
  private static final long MAX_BYTES = 128L << 20;

  /** Stands for a row that did not exist. A stored row is never empty. */
  private static final Bytes ABSENT = Bytes.EMPTY;

  private final Map<TableId, NavigableMap<Bytes, Bytes>> images = new HashMap<>();
  private long bytes;

  private Rewind() {}

  /** Returns nothing if the log no longer reaches back, holds a swap, or has changed too much. */
  static Optional<Rewind> read(
      ProductionLink production, LogTail to, @Nullable Hold hold, long from) {
    long keptStamp = hold == null || hold.past() == null ? -1 : hold.past().stamp();
    Rewind rewind = new Rewind();
    for (LogTail tail = to; tail.position() < from; ) {
      List<LogEntry> page = production.readLog(tail.position() + 1, Duration.ZERO).run().entries();
      if (page.isEmpty()) {
        return Optional.empty();
      }
      for (LogEntry entry : page.stream().limit(from - tail.position()).toList()) {
        if (!entry.intact()
            || !entry.follows(tail)
            || ((!entry.isCommit() || entry.origin().stamp() > keptStamp)
                && !rewind.add(entry.event()))) {
          return Optional.empty();
        }
        tail = entry.tail();
      }
    }
    return Optional.of(rewind);
  }

  private boolean add(LogEvent event) {
    if (event instanceof LogEvent.Commit(List<RowChange> changes)) {
      for (RowChange change : changes) {
        Bytes image = Objects.requireNonNullElse(change.before(), ABSENT);
        if (images
                .computeIfAbsent(change.table(), _ -> new TreeMap<>())
                .putIfAbsent(change.key(), image)
            == null) {
          bytes += change.key().length() + image.length() + 100;
        }
      }
    }
    return bytes <= MAX_BYTES && !(event instanceof LogEvent.Swapped);
  }

  /** Returns production's rows in a range as they were at the held position. */
  RowCursor over(TableId table, KeyRange range, RowCursor rows) {
    RowCursor rewound =
        new JoinedCursor(
            new MapCursor(images.getOrDefault(table, new TreeMap<>()), range), rows, false);
    return new MappedCursor(rewound, row -> row.value().equals(ABSENT) ? null : row.value());
  }
}
