package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.QuietDisk;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Tuning;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends blocks to a new table. It sends each small piece to the disk as it goes, so that a sync
 * of the Raft log never waits behind much.
 */
final class BlockOutput implements AutoCloseable {
  private final FileChannel channel;
  private final Packer packer;
  private final Encoder pending = new Encoder();
  private @Nullable DirectFile direct;
  private final int pieceBytes;
  private long written;

  BlockOutput(Path file, Caching caching, int pieceBytes) {
    this.pieceBytes = pieceBytes;
    channel =
        Failures.call(() ->
            FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE));
    direct =
        caching != Caching.CACHED
            ? Failures.call(() -> DirectFile.open(file, StandardOpenOption.WRITE))
            : null;
    packer = new Packer();
  }

  long offset() {
    return written + pending.length();
  }

  Format.Handle add(byte[] block, int length) {
    int start = pending.length();
    pending.bytes(block, 0, length);
    return seal(start, Format.UNCOMPRESSED);
  }

  /** Adds another table's block, which is followed by the byte that names its compression. */
  Format.Handle addStored(byte[] stored, int from, int length) {
    int start = pending.length();
    pending.bytes(stored, from, length);
    return seal(start, stored[from + length]);
  }

  /** Compresses the block, unless that saves less than an eighth. */
  Format.Handle addCompressed(BlockWriter block) {
    int start = pending.length();
    int length = block.size();
    packer.pack(block, pending.varint(length));
    if (pending.length() - start > length - length / 8) {
      pending.length(start);
      return add(block.bytes().array(), length);
    }
    return seal(start, Format.LZ4_COMPRESSED);
  }

  private Format.Handle seal(int start, byte compression) {
    int size = pending.length() - start;
    Format.Handle handle = new Format.Handle(written + start, size);
    pending.fixed8(compression);
    pending.fixed32(Format.checksum(Format.CRC32C_CHECKSUM, pending.array(), start, size));
    if (pending.length() >= pieceBytes) {
      // A partial page would go to the disk twice.
      write(pending.length() / DirectFile.PAGE_BYTES * DirectFile.PAGE_BYTES);
    }
    return handle;
  }

  /** Sends the rest through the cache: the index and the filter, which every lookup needs. */
  void endData() {
    if (direct != null) {
      Failures.run(direct::close);
      direct = null;
    }
  }

  /** Ends the file with its footer, and makes it durable. */
  void finish(Format.Handle names, Format.Handle index) {
    endData();
    Encoder footer = new Encoder().fixed8(Format.CRC32C_CHECKSUM);
    names.write(footer);
    index.write(footer);
    pending
        .bytes(Arrays.copyOf(footer.copy(), Format.FOOTER_VERSION_AT))
        .fixed32(Tuning.TABLE_VERSION)
        .fixed64(Format.MAGIC);
    write(pending.length());
  }

  private void write(int count) {
    ByteBuffer piece = ByteBuffer.wrap(pending.array(), 0, count);
    Failures.run(() -> {
      if (direct == null) {
        while (piece.hasRemaining()) {
          channel.write(piece, written + piece.position());
        }
        QuietDisk.sync(channel);
      } else {
        QuietDisk.write(direct, piece, written);
      }
    });
    written += count;
    int rest = pending.length() - count;
    pending.length(0).bytes(pending.array(), count, rest);
  }

  @Override
  public void close() {
    packer.close();
    try {
      endData();
    } finally {
      Failures.run(channel::close);
    }
  }
}
