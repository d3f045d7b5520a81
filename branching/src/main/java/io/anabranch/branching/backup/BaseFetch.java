package io.anabranch.branching.backup;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BaseFiles;
import io.anabranch.backup.archive.Blob;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.archive.PatientReads;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Fetches the files of a shard's base that a folder lacks, several at once. */
record BaseFetch(Archive archive, int shard, Path folder, Runnable heed) {
  /** For all of a node's shards, since each file holds a piece on the heap. */
  private static final Semaphore FILES_AT_ONCE = new Semaphore(8, true);

  /** Returns or throws only once nothing writes to the folder any more. */
  void fetch(BaseFiles base, Scheduler scheduler) {
    List<CompletableFuture<Done>> started = new ArrayList<>();
    for (BaseFiles.File file : base.files()) {
      if (started.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
        FILES_AT_ONCE.acquireUninterruptibly();
        started.add(
            scheduler
                .spawn("restore-fetch", () -> fetch(file, new PatientReads(scheduler, heed)))
                .whenComplete((_, _) -> FILES_AT_ONCE.release()));
      }
    }
    scheduler.await(CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new)));
  }

  private Done fetch(BaseFiles.File file, PatientReads reads) {
    Path whole = folder.resolve(file.entry().name());
    if (Files.exists(whole)) {
      return Done.DONE;
    }
    Path part = folder.resolveSibling(file.entry().name() + ".part");
    try {
      try (OutputStream out = Files.newOutputStream(part)) {
        for (Blob piece : file.pieces()) {
          heed.run();
          out.write(reads.read(() -> archive.blob(Names.bases(shard), piece)).array());
        }
      }
      DurableFiles.sync(part);
      DurableFiles.move(part, whole);
      return Done.DONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
