package io.anabranch.store.sst;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * RocksDB's block-based table, in the one variant that {@link Tuning} asks for: version 5, LZ4 and
 * a two-level index. Checksums are CRC32C, which the JVM computes in hardware, or XXH3 in older
 * files. RocksDB itself costs several native calls for each entry, which was most of a build's
 * time.
 *
 * <p>A file is data blocks, filter partitions and their index, index partitions and their index,
 * properties, a block that names those, and a footer. Each block is followed by a trailer.
 */
final class Format {
  static final long MAGIC = 0x88e241b785f4cff7L;
  static final int FOOTER_BYTES = 53;
  static final int FOOTER_VERSION_AT = 41;
  static final int FOOTER_MAGIC_AT = 45;
  static final byte CRC32C_CHECKSUM = 1;
  static final byte XXH3_CHECKSUM = 4;
  static final int TWO_LEVEL_INDEX = 2;

  /** A block's compression, then its checksum. */
  static final int TRAILER_BYTES = 1 + Integer.BYTES;

  static final byte UNCOMPRESSED = 0;
  static final byte LZ4_COMPRESSED = 4;
  static final LZ4Factory LZ4 = Lz4Library.load();

  /** Each key of a data block ends in its sequence number, shifted over one byte for its kind. */
  static final int TAG_BYTES = Long.BYTES;

  static final int RESTART_INTERVAL = 16;

  static final int DELETION = 0;
  static final int VALUE = 1;

  static final String PROPERTIES = "rocksdb.properties";
  static final String FILTER_POLICY = "rocksdb.BuiltinBloomFilter";
  static final String FILTER = "partitionedfilter." + FILTER_POLICY;
  static final String DELETED_RANGES = "rocksdb.range_del";
  static final String INDEX_TYPE = "rocksdb.block.based.table.index.type";
  static final String INDEX_KEYS_UNTAGGED = "rocksdb.index.key.is.user.key";
  static final String INDEX_VALUES_UNSIZED = "rocksdb.index.value.is.delta.encoded";

  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final Hasher64 XXH3 = Hashing.xxh3_64();
  private static final int CRC_MASK = 0xa282ead8;
  private static final int COMPRESSION_MULTIPLIER = 0x6b9083d9;

  /** Where a block lies, without its trailer. */
  record Handle(long offset, int size) {
    void write(Encoder out) {
      out.varint(offset).varint(size);
    }

    static Handle read(Decoder in) {
      return new Handle(in.varint(), Math.toIntExact(in.varint()));
    }
  }

  private Format() {}

  /** Returns the checksum of a block that is followed by the byte that names its compression. */
  static int checksum(byte kind, byte[] block, int from, int length) {
    if (kind == XXH3_CHECKSUM) {
      return (int) XXH3.hashBytesToLong(block, from, length)
          ^ block[from + length] * COMPRESSION_MULTIPLIER;
    }
    CRC32C crc = new CRC32C();
    crc.update(block, from, length + 1);
    return masked(crc);
  }

  static int masked(CRC32C crc) {
    return Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK;
  }
}
