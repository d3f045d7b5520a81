package io.anabranch.store.sst;

import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Tuning;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a table's blocks, checks them and decompresses them. */
final class BlockFile implements AutoCloseable {
  private final Path path;
  private final FileChannel channel;
  private final Encoder stored = new Encoder();
  private final Decoder in = new Decoder();

  /** What a reader needs of a table's footer and properties. */
  record Contents(
      Format.Handle index,
      boolean indexKeysTagged,
      Format.@Nullable Handle filter,
      Format.@Nullable Handle deletedRanges) {}

  BlockFile(Path path) {
    this.path = path;
    channel = Failures.call(() -> FileChannel.open(path));
  }

  Contents contents() {
    byte[] footer = fetch(Failures.call(channel::size) - Format.FOOTER_BYTES, Format.FOOTER_BYTES);
    if ((long) Format.LONG.get(footer, Format.FOOTER_MAGIC_AT) != Format.MAGIC
        || (int) Format.INT.get(footer, Format.FOOTER_VERSION_AT) != Tuning.TABLE_VERSION
        || footer[0] != Format.XXH3_CHECKSUM) {
      throw damaged("has an unknown footer");
    }
    Format.Handle names = footerHandle(in.at(footer, 1));
    Format.Handle index = footerHandle(in);
    Format.Handle properties = Format.Handle.read(require(names, Format.PROPERTIES));
    if (require(properties, Format.INDEX_TYPE).varint() != Format.TWO_LEVEL_INDEX
        || require(properties, Format.INDEX_VALUES_UNSIZED).varint() == 0) {
      throw damaged("has an unknown kind of index");
    }
    return new Contents(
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

  /** Replaces the content of a buffer with a block. */
  void read(Format.Handle handle, Encoder into) {
    int size = handle.size();
    byte[] bytes = fetch(handle.offset(), size + Format.TRAILER_BYTES);
    byte compression = bytes[size];
    if (Format.checksum(bytes, 0, size, compression) != (int) Format.INT.get(bytes, size + 1)) {
      throw damaged("has a wrong checksum at " + handle.offset());
    }
    into.length(0);
    switch (compression) {
      case Format.UNCOMPRESSED -> into.bytes(bytes, 0, size);
      case Format.LZ4_COMPRESSED -> {
        int length = Math.toIntExact(in.at(bytes, 0).varint());
        into.reserve(length);
        into.length(
            Format.LZ4
                .safeDecompressor()
                .decompress(bytes, in.position(), size - in.position(), into.array(), 0, length));
      }
      default -> throw damaged("has an unknown compression at " + handle.offset());
    }
  }

  private byte[] fetch(long offset, int length) {
    stored.reserve(length);
    ByteBuffer buffer = ByteBuffer.wrap(stored.array(), 0, length);
    while (buffer.hasRemaining()) {
      if (offset < 0 || Failures.call(() -> channel.read(buffer, offset + buffer.position())) < 0) {
        throw damaged("is cut short");
      }
    }
    return stored.array();
  }

  StoreException damaged(String how) {
    return Failures.damaged(path + " " + how);
  }

  @Override
  public void close() {
    Failures.run(channel::close);
  }
}
