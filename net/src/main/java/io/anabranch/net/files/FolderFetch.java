package io.anabranch.net.files;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One copy of a folder. A file moves from {@code pieces} to {@code whole} once it is synced, so a
 * resumed copy trusts the whole files and checks the others against the source, piece by piece.
 */
final class FolderFetch {
  /** While one file waits for the disk or is checked, the other uses the network. */
  private static final int PARALLEL_FILES = 2;

  private static final int PIECES_IN_FLIGHT = 4;

  private interface DiskWork<T> {
    T run() throws IOException;
  }

  private final ChunkSource source;
  private final Scheduler scheduler;
  private final FileManifest manifest;
  private final Path folder;
  private final Path partial;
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
    pieces = partial.resolve("pieces");
    whole = partial.resolve("whole");
    remaining = new ConcurrentLinkedQueue<>(manifest.files());
  }

  /** Copies until it is done, or the result is cancelled. */
  Done run() {
    requireWanted();
    if (Files.exists(folder)) {
      listener.holds(manifest.totalBytes());
    } else {
      onDisk(this::prepare);
      scheduler.await(
          CompletableFuture.allOf(
              IntStream.range(0, PARALLEL_FILES)
                  .mapToObj(_ -> scheduler.spawn("fetch-files", this::copyFiles))
                  .toArray(CompletableFuture<?>[]::new)));
      onDisk(this::publish);
    }
    return Done.DONE;
  }

  private Done prepare() throws IOException {
    Path label = partial.resolve("manifest");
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
        Path arrived = whole.resolve(file.name());
        onDisk(() -> {
          listener.arrived(arrived);
          return Done.DONE;
        });
      }
      return Done.DONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      remaining.clear();
    }
  }

  private void copy(FileManifest.Entry file) throws IOException {
    Path target = whole.resolve(file.name());
    if (Files.exists(target)) {
      listener.holds(bytesHeld.addAndGet(file.bytes()));
      return;
    }
    requireWanted();
    Path draft = pieces.resolve(file.name());
    try (var channel =
        FileChannel.open(
            draft, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      fill(file, channel);
      onDisk(() -> {
        channel.truncate(file.bytes()).force(true);
        return Files.move(draft, target);
      });
    }
    Failpoints.reach("transfer.file-copied");
  }

  private void fill(FileManifest.Entry file, FileChannel channel) throws IOException {
    long resumable = channel.size();
    var inFlight = new ArrayDeque<ChunkSource.Pending>();
    long asked = 0;
    while (asked < file.bytes() || !inFlight.isEmpty()) {
      while (asked < file.bytes() && inFlight.size() < PIECES_IN_FLIGHT) {
        long offset = asked;
        int length = (int) Math.min(Chunks.BYTES, file.bytes() - offset);
        Integer held =
            offset + length <= resumable ? onDisk(() -> resume(channel, offset, length)) : null;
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
        onDisk(() -> write(channel, next.read().offset(), piece));
      }
      listener.holds(bytesHeld.addAndGet(next.read().length()));
      CompletableFuture<Void> paid =
          scheduler.budget().admit(priority.get(), Cost.COPY, next.read().length());
      scheduler.await(CompletableFuture.anyOf(paid, result));
    }
  }

  /**
   * Writes a piece of an earlier try again, and returns its checksum. A sync that failed leaves its
   * pages in the cache as if they were on the disk, so they read right and no later sync writes
   * them.
   */
  private static int resume(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer piece = Chunks.read(channel, offset, length);
    write(channel, offset, piece.duplicate());
    return Chunks.checksum(piece);
  }

  private static Done write(FileChannel channel, long offset, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    QuietDisk.sync(channel);
    return Done.DONE;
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
