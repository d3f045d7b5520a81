package io.anabranch.backup.archive;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The names of indexes, oldest first and each once. A backup may have 1.5 million, so they are
 * packed in about 12 bytes each. Reading them in order is quick.
 */
final class IndexList extends AbstractList<IndexFile> implements RandomAccess {
  private static final int NUMBERS_IN_A_BLOCK = 1024;

  /** A deposed leader of the catalog may have written one more, whose number is then used twice. */
  private static final Comparator<IndexFile> ORDER =
      Comparator.comparingLong(IndexFile::number).thenComparing(IndexFile::name);

  /** Takes names in any order. */
  static final class Builder {
    private final Map<Long, Block> blocks = new TreeMap<>();

    void add(IndexFile file) {
      blocks.computeIfAbsent(file.number() / NUMBERS_IN_A_BLOCK, _ -> new Block(file)).add(file);
    }

    IndexList build() {
      return new IndexList(List.copyOf(blocks.values()));
    }
  }

  /** Holds how some names differ from one. */
  private static final class Block {
    private final IndexFile base;
    private final ByteArrayOutputStream differences = new ByteArrayOutputStream();

    Block(IndexFile base) {
      this.base = base;
    }

    void add(IndexFile file) {
      put(file.generation() - base.generation());
      put(file.number() - base.number());
      put(file.run() - base.run());
      put(file.earliestMillis() - base.earliestMillis());
      put(file.latestMillis() - file.earliestMillis());
    }

    List<IndexFile> unpack() {
      var files = new TreeSet<>(ORDER);
      for (ByteBuffer in = ByteBuffer.wrap(differences.toByteArray()); in.hasRemaining(); ) {
        long generation = base.generation() + take(in);
        long number = base.number() + take(in);
        long run = base.run() + take(in);
        long earliest = base.earliestMillis() + take(in);
        files.add(new IndexFile(generation, number, run, earliest, earliest + take(in)));
      }
      return new ArrayList<>(files);
    }

    private void put(long signed) {
      long rest = (signed << 1) ^ (signed >> 63);
      for (; (rest >>> 7) != 0; rest >>>= 7) {
        differences.write((int) rest | 0x80);
      }
      differences.write((int) rest);
    }

    private static long take(ByteBuffer in) {
      long bits = 0;
      byte next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        next = in.get();
        bits |= (next & 0x7fL) << shift;
      }
      return (bits >>> 1) ^ -(bits & 1);
    }
  }

  private record Unpacked(int start, List<IndexFile> files) {}

  private final NavigableMap<Integer, Block> byStart = new TreeMap<>();
  private final int size;
  private volatile @Nullable Unpacked recent;

  private IndexList(List<Block> blocks) {
    int count = 0;
    for (Block block : blocks) {
      byStart.put(count, block);
      count += block.unpack().size();
    }
    size = count;
  }

  @Override
  public IndexFile get(int place) {
    Objects.checkIndex(place, size);
    Unpacked block = recent;
    if (block == null || place < block.start() || place >= block.start() + block.files().size()) {
      Map.Entry<Integer, Block> packed = Objects.requireNonNull(byStart.floorEntry(place));
      block = new Unpacked(packed.getKey(), packed.getValue().unpack());
      recent = block;
    }
    return block.files().get(place - block.start());
  }

  @Override
  public int size() {
    return size;
  }
}
