package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.LargeWork;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Words;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Tuning;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a table's blocks, checks them and decompresses them. */
final class BlockFile implements AutoCloseable {
  /** A sync of the Raft log waits behind the reads that the disk already has, so they are small. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** The system reads nothing ahead of a direct read. */
  private static final int DIRECT_READ_AHEAD_BYTES = QuietDisk.PIECE_BYTES;

  /** For all the files that one merge has open. */
  private static final int SHARED_READ_AHEAD_BYTES = 4 << 20;

  private final Path path;
  private final int mostBlockBytes;
  private final @Nullable DirectFile direct;
  private final FileChannel channel;
  private final Decoder in = new Decoder();
  private int directAheadBytes = DIRECT_READ_AHEAD_BYTES;
  private byte checksumKind = Format.CRC32C_CHECKSUM;

  /** Some bytes of the file. */
  private static final class Window {
    final Encoder bytes = new Encoder();
    long from;

    boolean reaches(long offset) {
      return offset >= from && offset <= from + bytes.length();
    }
  }

  /** The window that was read last. */
  private Window stored = new Window();

  /** Keeps what was read ahead of a scan, while that looks up its next blocks in the index. */
  private Window other = new Window();

  /** What a reader needs of a table's footer and properties. */
  record Contents(
      Format.Handle properties,
      Format.Handle index,
      boolean indexKeysTagged,
      Format.@Nullable Handle filter,
      Format.@Nullable Handle deletedRanges) {}

  BlockFile(Path path, Caching caching) {
    this(path, caching, Integer.MAX_VALUE);
  }

  /** Opens a file, of which no block above a size will be read. */
  BlockFile(Path path, Caching caching, int mostBlockBytes) {
    this.mostBlockBytes = mostBlockBytes;
    this.path = path;
    channel = Failures.call(() -> FileChannel.open(path));
    direct =
        caching == Caching.DIRECT
            ? Failures.call(() -> DirectFile.open(path, StandardOpenOption.READ))
            : null;
  }

  BlockFile oneOf(int openFiles) {
    directAheadBytes =
        Math.clamp(SHARED_READ_AHEAD_BYTES / openFiles, READ_AHEAD_BYTES, DIRECT_READ_AHEAD_BYTES);
    return this;
  }

  /** Reads the footer, which also says how the blocks are checked. */
  Contents contents() {
    int at = fetch(Failures.call(channel::size) - Format.FOOTER_BYTES, Format.FOOTER_BYTES);
    byte[] footer = Arrays.copyOfRange(stored.bytes.array(), at, at + Format.FOOTER_BYTES);
    if ((long) Format.LONG.get(footer, Format.FOOTER_MAGIC_AT) != Format.MAGIC
        || (int) Format.INT.get(footer, Format.FOOTER_VERSION_AT) != Tuning.TABLE_VERSION
        || (footer[0] != Format.CRC32C_CHECKSUM && footer[0] != Format.XXH3_CHECKSUM)) {
      throw damaged("has an unknown footer");
    }
    checksumKind = footer[0];
    Format.Handle names = footerHandle(in.at(footer, 1));
    Format.Handle index = footerHandle(in);
    Format.Handle properties = Format.Handle.read(require(names, Format.PROPERTIES));
    if (require(properties, Format.INDEX_TYPE).varint() != Format.TWO_LEVEL_INDEX
        || require(properties, Format.INDEX_VALUES_UNSIZED).varint() == 0) {
      throw damaged("has an unknown kind of index");
    }
    return new Contents(
        properties,
        index,
        require(properties, Format.INDEX_KEYS_UNTAGGED).varint() == 0,
        find(names, Format.FILTER).map(Format.Handle::read).orElse(null),
        find(names, Format.DELETED_RANGES).map(Format.Handle::read).orElse(null));
  }

  /** No checksum covers the footer, so its numbers may be anything. */
  private Format.Handle footerHandle(Decoder footer) {
    long fileBytes = Failures.call(channel::size);
    long offset = footer.varint();
    long size = footer.varint();
    if (offset < 0 || size < 0 || size > Math.min(fileBytes - offset, Integer.MAX_VALUE / 2)) {
      throw damaged("has a footer that points outside it");
    }
    return new Format.Handle(offset, (int) size);
  }

  private Decoder require(Format.Handle block, String name) {
    return find(block, name).orElseThrow(() -> damaged("lacks " + name));
  }

  private Optional<Decoder> find(Format.Handle block, String name) {
    for (BlockReader entries = new BlockReader().load(this, block); entries.hasNext(); ) {
      entries.next();
      if (name.equals(new String(entries.key(), 0, entries.keyLength(), StandardCharsets.UTF_8))) {
        Span value = entries.value(new Span());
        return Optional.of(new Decoder().at(value.array(), value.from()));
      }
    }
    return Optional.empty();
  }

  /** Replaces the content of a buffer with a block, and leaves room to read it by the word. */
  void read(Format.Handle handle, Encoder into) {
    int size = handle.size();
    int at = check(handle);
    byte[] bytes = stored.bytes.array();
    byte compression = bytes[at + size];
    into.length(0);
    switch (compression) {
      case Format.UNCOMPRESSED -> {
        into.reserve(size + Words.SLACK_BYTES);
        into.bytes(bytes, at, size);
      }
      case Format.LZ4_COMPRESSED -> {
        int length = Math.toIntExact(in.at(bytes, at).varint());
        expect(length);
        into.reserve(length + Words.SLACK_BYTES);
        into.length(
            Format.LZ4
                .safeDecompressor()
                .decompress(
                    bytes, in.position(), at + size - in.position(), into.array(), 0, length));
      }
      default -> throw damaged("has an unknown compression at " + handle.offset());
    }
  }

  /** Checks a block, and appends it to another table as it is stored. */
  Format.Handle copy(Format.Handle handle, BlockOutput to) {
    int at = check(handle);
    return to.addStored(stored.bytes.array(), at, handle.size());
  }

  private void expect(int bytes) {
    if (bytes > mostBlockBytes) {
      throw new StoreException(
          StoreException.Kind.INPUT_OUTPUT, path + " has a block of " + bytes + " bytes", null);
    }
    LargeWork.expect(bytes);
  }

  /** Compares a block with its checksum, and returns where in {@link #stored} it starts. */
  int check(Format.Handle handle) {
    int size = handle.size();
    expect(size);
    int at = fetch(handle.offset(), size + Format.TRAILER_BYTES);
    if (Format.checksum(checksumKind, stored.bytes.array(), at, size)
        != (int) Format.INT.get(stored.bytes.array(), at + size + 1)) {
      throw damaged("has a wrong checksum at " + handle.offset());
    }
    return at;
  }

  /** Makes {@link #stored} hold some bytes of the file, and returns where in it they start. */
  private int fetch(long offset, int length) {
    if (!stored.reaches(offset)) {
      Window left = stored;
      stored = other;
      other = left;
    }
    boolean follows = stored.reaches(offset);
    if (!follows || !stored.reaches(offset + length)) {
      int ahead = direct == null ? READ_AHEAD_BYTES : directAheadBytes;
      int wanted = follows ? Math.max(length, ahead) : length;
      stored.bytes.length(0).reserve(wanted);
      ByteBuffer buffer = ByteBuffer.wrap(stored.bytes.array(), 0, wanted);
      while (buffer.position() < length) {
        if (offset < 0 || Failures.read(path, () -> read(buffer, offset + buffer.position())) < 0) {
          throw damaged("is cut short");
        }
      }
      stored.from = offset;
      stored.bytes.length(buffer.position());
    }
    return (int) (offset - stored.from);
  }

  private int read(ByteBuffer into, long offset) throws IOException {
    DirectFile pastCache = direct;
    return pastCache == null
        ? channel.read(into, offset)
        : QuietDisk.inTurn(() -> pastCache.read(into, offset));
  }

  StoreException damaged(String how) {
    return Failures.damaged(path + " " + how);
  }

  @Override
  public void close() {
    Failures.run(() -> {
      try (direct) {
        channel.close();
      }
    });
  }
}
