package io.anabranch.net.files;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** Copies folders of files between the nodes of a group: checksummed, resumable and synced. */
public final class FileTransfer {
  /** Why files are served. Each purpose has its own folders and its own readers. */
  public enum Purpose {
    SNAPSHOT(1 << 20),
    SEED(2 << 20);

    private final int groupOffset;

    Purpose(int groupOffset) {
      this.groupOffset = groupOffset;
    }
  }

  /** Every source says that it does not hold the manifest's files. Trying again may not help. */
  public static final class SourceGoneException extends RuntimeException {
    SourceGoneException(String id) {
      super("no source holds " + id);
    }
  }

  private static final int MOST_PIECES_WAITING = 1024;

  /** A piece of any size costs the opening of its file. */
  private static final int LEAST_BYTES_CHARGED = 4 << 10;

  private static final int READS_AT_ONCE = 2;
  private static final int MOST_FOLDERS_REMEMBERED = 8;

  private final Transport transport;
  private final Scheduler scheduler;
  private final int group;
  private final AtomicLong readCount = new AtomicLong();
  private final Map<Integer, CompletableFuture<Void>> lastReads = new ConcurrentHashMap<>();
  private final Cache<Path, Caching> cachings =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_FOLDERS_REMEMBERED).build();

  /** When the last fetch or deletion of each folder will have left the disk alone. */
  private final Map<Path, CompletableFuture<Void>> lastTurns = new ConcurrentHashMap<>();

  public FileTransfer(Transport transport, Scheduler scheduler, Purpose purpose, int group) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.group = purpose.groupOffset + group;
  }

  /**
   * Lets the given kinds of node read folders, as fast as this node's budget grants at the priority
   * that the reader names.
   *
   * @param folders finds the folder of a manifest's id, which a peer chose. It is asked for every
   *     piece, on a pool thread, so it can renew a lease.
   * @param onReadError runs, on a pool thread, when the disk cannot give a piece
   */
  public Transport.Registration serve(
      Set<NodeKind> readers, Function<String, Optional<Path>> folders, Runnable onReadError) {
    var places = new Semaphore(MOST_PIECES_WAITING);
    return transport.serve(
        group,
        Chunks.Read.class,
        readers,
        (_, read) -> {
          if (!places.tryAcquire()) {
            throw new CallException.NotDelivered("too many pieces are waiting to be read");
          }
          int charged = Math.max(read.length(), LEAST_BYTES_CHARGED);
          return scheduler
              .budget()
              .admit(read.priority(), Cost.LEND, charged)
              .thenCompose(_ -> answer(read, folders))
              .whenComplete((_, failure) -> {
                places.release();
                if (failure != null && Futures.cause(failure) instanceof UncheckedIOException) {
                  onReadError.run();
                }
              });
        });
  }

  /**
   * The others wait without a thread, or they would fill the pool while they queue for the disk.
   */
  private CompletableFuture<Bytes> answer(
      Chunks.Read read, Function<String, Optional<Path>> folders) {
    return inTurn(
        lastReads,
        Math.floorMod(readCount.getAndIncrement(), READS_AT_ONCE),
        () ->
            scheduler.offload(() ->
                folders.apply(read.id()).map(folder -> read(folder, read)).orElse(Chunks.GONE)));
  }

  /**
   * Copies a manifest's files, from whichever source has them, into a folder that appears only when
   * it is whole and synced; if it exists, there is nothing to do. Until then the work lies in
   * {@link #partial}, where a later fetch of the same manifest resumes it.
   *
   * <p>The future fails with {@link SourceGoneException}, with a {@link CallException} when no
   * source answers, or with an UncheckedIOException. Cancelling it stops the copy, and the next
   * fetch of the folder waits until it has stopped.
   *
   * @param priority says for each piece who waits for the copy, to the budgets at both ends
   */
  public CompletableFuture<Void> fetch(
      List<NodeId> sources,
      FileManifest manifest,
      Path folder,
      Supplier<Priority> priority,
      FetchListener listener) {
    var result = new CompletableFuture<Void>();
    var source = new ChunkSource(transport, scheduler, group, sources, result);
    var fetch = new FolderFetch(source, scheduler, manifest, folder, priority, listener, result);
    inTurn(folder, () -> scheduler.spawn("fetch", fetch::run))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(Futures.cause(failure));
          }
        });
    return result;
  }

  /** Returns where a folder's whole files lie, once its fetches have ended, finished or not. */
  public CompletableFuture<Path> wholeFiles(Path folder) {
    return inTurn(
        folder,
        () ->
            scheduler.offload(
                () -> Files.exists(folder) ? folder : FolderFetch.wholeFilesIn(partial(folder))));
  }

  /** Deletes a folder, whole or not, once its fetches have ended. */
  public CompletableFuture<Done> delete(Path folder) {
    return deleteInTurn(folder, List.of(folder, partial(folder)));
  }

  /** Deletes a folder if it is whole once its fetches have ended, and leaves work to resume. */
  public CompletableFuture<Done> deleteWhole(Path folder) {
    return deleteInTurn(folder, List.of(folder));
  }

  /** Deletes what an unfinished fetch has left, once the folder's fetches have ended. */
  public CompletableFuture<Done> deletePartial(Path folder) {
    return deleteInTurn(folder, List.of(partial(folder)));
  }

  private CompletableFuture<Done> deleteInTurn(Path folder, List<Path> paths) {
    return inTurn(
        folder,
        () ->
            scheduler.offload(() -> {
              paths.forEach(Folders::delete);
              return Done.DONE;
            }));
  }

  private <T> CompletableFuture<T> inTurn(Path folder, Supplier<CompletableFuture<T>> work) {
    return inTurn(lastTurns, folder, work);
  }

  private static <K, T> CompletableFuture<T> inTurn(
      Map<K, CompletableFuture<Void>> queues, K key, Supplier<CompletableFuture<T>> work) {
    var turn = new CompletableFuture<Void>();
    return Objects.requireNonNullElse(
            queues.put(key, turn), CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ -> work.get())
        .whenComplete((_, _) -> {
          queues.remove(key, turn);
          turn.complete(null);
        });
  }

  /** Returns how much disk an unfinished fetch of a folder holds. Blocks. */
  public static long partialBytes(Path folder) {
    return Folders.bytes(partial(folder));
  }

  /** Returns where an unfinished fetch keeps its files. */
  static Path partial(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".partial");
  }

  /** A large folder is read past the page cache, where it would replace the rows in use. */
  private Caching cachingOf(Path folder, Path sample) {
    return cachings.asMap().computeIfAbsent(folder, _ -> Caching.of(Folders.bytes(folder), sample));
  }

  private Bytes read(Path folder, Chunks.Read read) {
    Path path = folder.resolve(read.file());
    try {
      if (Files.size(path) >= Chunks.LEAST_DIRECT_BYTES
          && cachingOf(folder, path) == Caching.DIRECT) {
        try (var file = DirectFile.open(path, StandardOpenOption.READ)) {
          return QuietDisk.inTurn(() -> read.answerFrom(file::read));
        }
      }
      try (var file = FileChannel.open(path)) {
        return read.answerFrom(file::read);
      }
    } catch (NoSuchFileException | EOFException e) {
      return Chunks.GONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
