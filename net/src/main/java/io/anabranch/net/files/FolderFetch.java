package io.anabranch.net.files;

import io.anabranch.base.Caching;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.tcp.Line;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of a folder. A file moves from {@code pieces} to {@code whole} once it is synced, so a
 * resumed copy trusts the whole files and checks the others against the source, piece by piece.
 */
final class FolderFetch {
  private static final Logger LOG = LoggerFactory.getLogger(FolderFetch.class);

  /** While one file waits for the disk or is checked, the other uses the network. */
  private static final int PARALLEL_FILES = 2;

  private static final int PIECES_IN_FLIGHT = 4;

  /** A smaller file would not repay the handshake of a connection of its own. */
  private static final long LEAST_STREAMED_BYTES = 4 << 20;

  /** Each stream holds a thread and a megabyte of buffers. */
  private static final Semaphore STREAMS = new Semaphore(16);

  private interface DiskWork<T> {
    T run() throws IOException;
  }

  private final ChunkSource source;
  private final Scheduler scheduler;
  private final FileManifest manifest;
  private final Path folder;
  private final Path partial;
  private final Path label;
  private final Path pieces;
  private final Path whole;
  private final Supplier<Priority> priority;
  private final FetchListener listener;
  private final Queue<FileManifest.Entry> remaining;
  private final AtomicLong bytesHeld = new AtomicLong();
  private final CompletableFuture<Void> result;

  FolderFetch(
      ChunkSource source,
      Scheduler scheduler,
      FileManifest manifest,
      Path folder,
      Supplier<Priority> priority,
      FetchListener listener,
      CompletableFuture<Void> result) {
    this.result = result;
    this.priority = priority;
    this.source = source;
    this.scheduler = scheduler;
    this.manifest = manifest;
    this.folder = folder;
    this.listener = listener;
    partial = FileTransfer.partial(folder);
    label = partial.resolve("manifest");
    pieces = partial.resolve("pieces");
    whole = wholeFilesIn(partial);
    remaining = new ConcurrentLinkedQueue<>(listener.inOrder(manifest));
  }

  /** Copies until it is done, or the result is cancelled. */
  Done run() {
    requireWanted();
    if (Files.exists(folder)) {
      listener.holds(manifest.totalBytes());
      return Done.DONE;
    }
    onDisk(this::prepare);
    scheduler.await(
        CompletableFuture.allOf(
            IntStream.range(0, PARALLEL_FILES)
                .mapToObj(_ -> scheduler.spawn("fetch-files", this::copyFiles))
                .toArray(CompletableFuture<?>[]::new)));
    return onDisk(this::publish);
  }

  static Path wholeFilesIn(Path partial) {
    return partial.resolve("whole");
  }

  private Done prepare() throws IOException {
    byte[] expected = Wire.encode(FileManifest.class, manifest).array();
    if (!Files.exists(label) || !Arrays.equals(Files.readAllBytes(label), expected)) {
      Files.deleteIfExists(label);
      DurableFiles.delete(partial);
      DurableFiles.createFolder(partial);
      DurableFiles.write(label, expected);
    }
    DurableFiles.createFolder(pieces);
    DurableFiles.createFolder(whole);
    return Done.DONE;
  }

  private Done publish() throws IOException {
    requireWanted();
    DurableFiles.sync(whole);
    DurableFiles.move(whole, folder);
    DurableFiles.delete(partial);
    return Done.DONE;
  }

  private Done copyFiles() {
    try {
      for (var file = remaining.poll(); file != null; file = remaining.poll()) {
        copy(file);
      }
      return Done.DONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      remaining.clear();
    }
  }

  private void copy(FileManifest.Entry file) throws IOException {
    Path draft = pieces.resolve(file.name());
    Path target = whole.resolve(file.name());
    if (Files.exists(target)) {
      listener.holds(bytesHeld.addAndGet(file.bytes()));
    } else {
      if (!Files.exists(draft) && stream(file, draft)) {
        listener.streamed(target);
      } else {
        copyByCalls(file, draft);
      }
      keep(draft, target);
    }
    onDisk(() -> {
      listener.arrived(target);
      return Done.DONE;
    });
  }

  private void keep(Path draft, Path target) {
    onDisk(() -> Files.move(draft, target));
    Failpoints.reach("transfer.file-copied");
  }

  private void copyByCalls(FileManifest.Entry file, Path draft) throws IOException {
    requireWanted();
    try (var into = new Draft(draft, onDisk(() -> cachingOf(file)))) {
      fill(file, into);
      onDisk(() -> {
        into.finish(file.bytes());
        return Done.DONE;
      });
    }
  }

  private Caching cachingOf(FileManifest.Entry file) {
    return file.bytes() < Chunks.LEAST_DIRECT_BYTES
        ? Caching.CACHED
        : Caching.of(file.bytes(), label);
  }

  /** Returns whether the file has come on a line, and its draft is whole and synced. */
  private boolean stream(FileManifest.Entry file, Path draft) {
    requireWanted();
    Line.Opener lines = source.lines().orElse(null);
    if (lines == null || file.bytes() < LEAST_STREAMED_BYTES || !STREAMS.tryAcquire()) {
      return false;
    }
    var counted = new AtomicLong();
    try (Line line = lines.open(this::requireWanted);
        var into = new Draft(draft, onDisk(() -> cachingOf(file)))) {
      new FileStream(source.group(), manifest.id(), file, priority)
          .receive(
              line,
              into,
              bytes -> {
                counted.addAndGet(bytes);
                received(bytes);
                requireWanted();
              });
      into.finish(file.bytes());
      return true;
    } catch (IOException | CallException | FileTransfer.SourceGoneException e) {
      LOG.info("The stream of {} of {} ended early: {}", file.name(), manifest.id(), e.toString());
      bytesHeld.addAndGet(-counted.get());
      return false;
    } finally {
      STREAMS.release();
    }
  }

  private void fill(FileManifest.Entry file, Draft draft) throws IOException {
    long resumable = draft.size();
    var inFlight = new ArrayDeque<ChunkSource.Pending>();
    long asked = 0;
    while (asked < file.bytes() || !inFlight.isEmpty()) {
      while (asked < file.bytes() && inFlight.size() < PIECES_IN_FLIGHT) {
        long offset = asked;
        int length = (int) Math.min(Chunks.BYTES, file.bytes() - offset);
        Integer held =
            offset + length <= resumable ? onDisk(() -> draft.resume(offset, length)) : null;
        inFlight.add(
            source.ask(
                new Chunks.Read(
                    manifest.id(),
                    file.name(),
                    offset,
                    length,
                    held,
                    priority.get() == Priority.AWAITED)));
        asked += length;
      }
      var next = inFlight.remove();
      ByteBuffer piece = source.await(next);
      requireWanted();
      if (piece.hasRemaining()) {
        onDisk(() -> {
          draft.write(next.read().offset(), piece);
          return Done.DONE;
        });
      }
      received(next.read().length());
    }
  }

  /** Counts a piece, and waits until the budget grants the next. */
  private void received(int bytes) {
    listener.holds(bytesHeld.addAndGet(bytes));
    CompletableFuture<Void> paid = scheduler.budget().admit(priority.get(), Cost.RECEIVE, bytes);
    scheduler.await(CompletableFuture.anyOf(paid, result));
  }

  private void requireWanted() {
    if (result.isCancelled()) {
      throw new CancellationException();
    }
  }

  /** A virtual thread that waited for the disk would hold one of the few carrier threads. */
  private <T> T onDisk(DiskWork<T> work) {
    return scheduler.await(
        scheduler.offload(() -> {
          try {
            return work.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }));
  }
}
