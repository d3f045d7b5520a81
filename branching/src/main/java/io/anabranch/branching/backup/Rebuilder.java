package io.anabranch.branching.backup;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BaseFiles;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.LogFile;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.archive.PatientReads;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.base.Wire;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.support.Checkpoints;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the tables of a moment from a backup, and stages them in the replica's store, where nothing
 * reads them yet. The files that it has fetched outlast a crash.
 */
record Rebuilder(ShardHost host, Path folder) implements Job.Work<BackupRequests.Rebuild> {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  @Override
  public BackupRequests.Report run(BackupRequests.Rebuild order, Store store, Runnable heed) {
    long began = millis();
    Archive archive = Archive.of(order.backup());
    BaseFiles files = archive.files(host.shard(), order.base());
    Exported exported = Wire.decode(Exported.class, files.tables());
    LogEnd end = Objects.requireNonNullElse(order.end(), new LogEnd(order.through(), null));
    List<LogFile> log =
        archive.log(host.shard(), order.run(), order.base().position(), end.position());

    Path base = Folders.create(folder.resolve(order.base().manifest().sha256().toString()));
    Folders.list(folder).stream().filter(left -> !left.equals(base)).forEach(Folders::delete);
    new BaseFetch(archive, host.shard(), base, heed).fetch(files, host.scheduler());
    Failpoints.reach("restore.fetched");

    long fetched = millis();
    long replaying;
    Path result = folder.resolve("result");
    Tables tables;
    BackupRequests.Rebuilt rebuilt;
    try (Loop loop = host.scheduler().loop("restore-" + host.shard());
        var replay = new Replay(store, folder.resolve("replay"), loop, host.scheduler(), heed)) {
      replay.begin(base, exported);
      long opened = millis();
      var reached = new SavedLog(exported.tail());
      var reads = new PatientReads(host.scheduler(), heed);
      for (LogFile file : log) {
        heed.run();
        try (var run =
            host.scheduler()
                .budget()
                .buffers()
                .read(() -> reads.read(() -> archive.entries(file)), Bytes::length, heed)) {
          reached =
              apply(replay, run.value(), reached, order, end)
                  .orElseThrow(() -> archive.damaged(file.name()));
        }
      }
      if (end.contradicts(reached.end())) {
        throw archive.unfitting(
            log.isEmpty()
                ? Names.of(Names.bases(host.shard()), order.base().manifest())
                : log.getLast().name(),
            "the index of that time");
      }
      replaying = millis() - opened;
      tables = replay.export(result);
      rebuilt = new BackupRequests.Rebuilt(tables.schema(), replay.entries(), replay.keyMarks());
    }
    heed.run();
    host.scheduler().await(CompletableFuture.runAsync(store::discardStaged, host.loop()));
    Checkpoints.stageSound(
        store,
        result,
        tables.treesIn(RestoredTables.of(order.restoreId(), tables.schema()).tables()));
    Folders.delete(folder);
    LOG.info(
        "Shard {} fetched its base in {} ms and replayed its log in {} ms, of {} ms in all",
        host.shard(),
        fetched - began,
        replaying,
        millis() - began);
    return rebuilt;
  }

  private long millis() {
    return Duration.ofNanos(host.scheduler().nanos()).toMillis();
  }

  /**
   * Applies those of a file's entries that the moment holds, and returns the new end of the log, or
   * nothing if they are damaged.
   */
  private static Optional<SavedLog> apply(
      Replay replay, Bytes entries, SavedLog from, BackupRequests.Rebuild order, LogEnd end) {
    List<LogEvent> events = new ArrayList<>();
    Optional<SavedLog> reached =
        from.past(
            entries,
            end.position(),
            entry -> {
              if (entry.position() <= order.through() && entry.origin().stamp() <= order.stamp()) {
                events.add(entry.event());
              }
            });
    reached.ifPresent(_ -> replay.apply(events));
    return reached;
  }
}
