package io.anabranch.branching.backup;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.LogFile;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.budget.Buffers;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogRun;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Saves a stretch of the change log, and checks that it is the log that the order knows. */
record LogSender(int shard, Buffers buffers) implements Job.Work<BackupRequests.SendLog> {
  private static final int FILE_BYTES = 2 << 20;

  @Override
  public BackupRequests.Report run(BackupRequests.SendLog order, Store store, Runnable heed) {
    Archive archive = Archive.of(order.backup());
    LogEnd end = order.after();
    List<LogEnd> ends = new ArrayList<>(order.ends());
    LogFile stray = order.stray();
    if (stray != null) {
      Optional<LogEnd> theirs = endOf(archive, stray, heed);
      if (theirs.isEmpty()) {
        return new BackupRequests.Gap("has a damaged file in the backup: " + stray.name());
      }
      ends.add(theirs.get());
      ends.sort(Comparator.comparingLong(LogEnd::position));
    }
    Deque<LogEnd> ahead = new ArrayDeque<>(ends);
    while (end.position() < order.through()) {
      heed.run();
      long first = end.position() + 1;
      try (var page =
          buffers.read(
              () -> MemoryAccount.LARGE_ROWS.run(() -> store.readLog(first, FILE_BYTES)),
              Bytes::totalLength,
              heed)) {
        BackupRequests.Report report = send(order, archive, page.value(), end, ahead);
        if (!(report instanceof BackupRequests.LogSent(LogEnd reached))) {
          return report;
        }
        end = reached;
      }
    }
    return new BackupRequests.LogSent(end);
  }

  private Optional<LogEnd> endOf(Archive archive, LogFile file, Runnable heed) {
    return Archive.ifSound(() -> {
      try (var run = buffers.read(() -> archive.entries(file), Bytes::length, heed)) {
        LogEntry last = new LogRun(run.value()).entries().getLast();
        return new LogEnd(last.position(), last.tail().checksum());
      }
    });
  }

  /** Saves one file, and takes the ends that it passes from those ahead. */
  private BackupRequests.Report send(
      BackupRequests.SendLog order,
      Archive archive,
      List<Bytes> page,
      LogEnd after,
      Deque<LogEnd> ahead) {
    List<LogEntry> entries =
        page.stream().limit(order.through() - after.position()).map(LogEntry::new).toList();
    if (entries.isEmpty()) {
      return BackupRequests.Gap.TRIMMED;
    }
    LogEnd end = after;
    for (LogEntry entry : entries) {
      if (!entry.intact()) {
        throw new SqlException(SqlState.IO_ERROR, "its change log is damaged");
      }
      if (end.checksum() != null && end.checksum() != entry.previousChecksum()) {
        return BackupRequests.Gap.LOST_WRITES;
      }
      end = new LogEnd(entry.position(), entry.tail().checksum());
      while (!ahead.isEmpty() && end.position() == ahead.getFirst().position()) {
        if (!end.equals(ahead.removeFirst())) {
          return BackupRequests.Gap.LOST_WRITES;
        }
      }
    }
    var file = new LogFile(shard, order.run(), after.position() + 1, end.position());
    return archive.put(file, LogRun.of(entries).bytes())
        ? new BackupRequests.LogSent(end)
        : BackupRequests.Gap.LOST_WRITES;
  }
}
