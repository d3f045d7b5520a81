package io.anabranch.net.files;

import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.QuietDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A file that is arriving in pieces, which start at whole pages. Its methods block. */
final class Draft implements AutoCloseable {
  private final FileChannel channel;
  private final @Nullable DirectFile direct;

  Draft(Path path, Caching caching) throws IOException {
    channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      direct = caching == Caching.CACHED ? null : DirectFile.open(path, StandardOpenOption.WRITE);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  long size() throws IOException {
    return channel.size();
  }

  /** Sends a piece to the disk, so that the file's sync finds little left to do. */
  void write(long offset, ByteBuffer piece) throws IOException {
    if (direct != null && piece.remaining() % DirectFile.PAGE_BYTES == 0) {
      QuietDisk.write(direct, piece, offset);
    } else {
      while (piece.hasRemaining()) {
        offset += channel.write(piece, offset);
      }
      QuietDisk.sync(channel);
    }
  }

  /**
   * Writes a piece of an earlier try again, and returns its checksum. A sync that failed leaves its
   * pages in the cache as if they were on the disk, so they read right and no later sync writes
   * them.
   */
  int resume(long offset, int length) throws IOException {
    ByteBuffer piece = Chunks.fill(ByteBuffer.allocate(length), channel::read, offset);
    write(offset, piece.duplicate());
    return Chunks.checksum(piece);
  }

  /** Makes it durable, at its whole length. */
  void finish(long bytes) throws IOException {
    channel.truncate(bytes).force(true);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (direct != null) {
        direct.close();
      }
    }
  }
}
