package io.anabranch.branching.backup;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BaseFiles;
import io.anabranch.backup.archive.Blob;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Names;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Buffers;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.files.FileManifest;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.FileCheck;
import io.anabranch.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Saves a copy of this replica's tables, but for the pieces that the previous base has, or that an
 * unfinished one has left.
 *
 * @param export copies a store's trees into a folder
 */
record BaseSender(ShardHost host, Path folder, BiFunction<Store, Path, Exported> export)
    implements Job.Work<BackupRequests.SendBase> {
  private static final int PIECE_BYTES = 2 << 20;

  /** The copy pins files that compaction would free, so it ends well before writes are refused. */
  private static final long LEAST_FREE_BYTES = 1L << 30;

  @Override
  public BackupRequests.Report run(BackupRequests.SendBase order, Store store, Runnable heed) {
    Archive archive = Archive.of(order.backup());
    Map<Bytes, Blob> held = held(archive, order.previous());
    Function<Bytes, Blob> save =
        piece -> {
          heed.run();
          requireRoom();

          return held.computeIfAbsent(
              Blob.hash(piece),
              _ -> archive.put(Names.bases(host.shard()), order.generation(), piece));
        };
    try {
      Path copy = Folders.create(folder).resolve("copy");
      requireRoom();
      Exported exported = export.apply(store, copy);
      Failpoints.reach("backup.exported");
      List<BaseFiles.File> files = new ArrayList<>();
      for (FileManifest.Entry entry : FileManifest.of("base", copy).files()) {
        Path file = copy.resolve(entry.name());
        rest(Cost.CHECK, entry.bytes());
        new FileCheck(file.toString(), entry.bytes()).runHere();
        files.add(new BaseFiles.File(entry, pieces(file, entry.bytes(), save, heed)));
      }
      var manifest = new BaseFiles(Wire.encode(Exported.class, exported), files);
      return new BackupRequests.BaseSent(
          new Generation.Base(
              exported.tail().position(), save.apply(Wire.encode(BaseFiles.class, manifest))));
    } finally {
      Folders.delete(folder);
    }
  }

  private Map<Bytes, Blob> held(Archive archive, Generation.@Nullable Base previous) {
    Map<Bytes, Blob> held = new HashMap<>();
    archive.unfinishedPieces(host.shard()).forEach(piece -> held.put(piece.sha256(), piece));
    if (previous == null) {
      return held;
    }
    String bases = Names.bases(host.shard());
    Set<String> present = new HashSet<>();
    archive.list(bases, present::add);
    Archive.ifSound(() -> archive.files(host.shard(), previous).pieces()).orElse(List.of()).stream()
        .filter(piece -> present.contains(Names.of(bases, piece)))
        .forEach(piece -> held.put(piece.sha256(), piece));
    return held;
  }

  private List<Blob> pieces(Path file, long bytes, Function<Bytes, Blob> save, Runnable heed) {
    List<Blob> pieces = new ArrayList<>();
    Buffers buffers = host.scheduler().budget().buffers();
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = bytes; left > 0; left -= PIECE_BYTES) {
        rest(Cost.COPY, Math.min(left, PIECE_BYTES));
        try (var piece = buffers.read(() -> nextPiece(in), Bytes::length, heed)) {
          pieces.add(save.apply(piece.value()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pieces;
  }

  private static Bytes nextPiece(InputStream in) {
    try {
      return Bytes.wrap(in.readNBytes(PIECE_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireRoom() {
    if (Folders.freeBytes(folder) < LEAST_FREE_BYTES) {
      throw new SqlException(SqlState.DISK_FULL, "it has under 1 GB of free disk");
    }
  }

  private void rest(Cost cost, long bytes) {
    host.scheduler().sleep(host.scheduler().budget().spend(Priority.BEHIND, cost, bytes));
  }
}
