package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A list of any number of rows. Once they outgrow memory, they go to blocks of a file. */
final class RowStore implements AutoCloseable {
  private static final int BLOCK_BYTES = 8 << 10;

  private record Block(long first, int count, long offset, int length, long heapBytes) {}

  private final Execution execution;
  private final List<Type> types;
  private final Room room;
  private final RowSource cleanup;
  private final NavigableMap<Long, Block> blocks = new TreeMap<>();
  private final SequencedMap<Block, List<List<Object>>> cache =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The rows that follow the last block. */
  private final List<List<Object>> tail = new ArrayList<>();

  private @Nullable SpillFile file;
  private long tailBytes;
  private long cachedBytes;
  private long size;

  RowStore(Execution execution, List<Type> types) {
    this.execution = execution;
    this.types = types;
    this.room = new Room(execution);
    this.cleanup = execution.owning(RowSource.EMPTY, this::free);
  }

  long size() {
    return size;
  }

  void add(List<Object> row) {
    execution.checkCancelled();
    tail.add(row);
    size++;
    tailBytes += RowSizes.of(row);
    if (file == null ? !room.tryHold(row) : tailBytes >= blockBytes()) {
      spill();
    }
  }

  List<Object> get(long position) {
    long inTail = position - (size - tail.size());
    if (inTail >= 0) {
      return tail.get((int) inTail);
    }
    Block block = Objects.requireNonNull(blocks.floorEntry(position)).getValue();
    return read(block).get((int) (position - block.first()));
  }

  RowSource rows() {
    var next = new AtomicLong();
    return () -> {
      execution.checkCancelled();
      return next.get() < size ? get(next.getAndIncrement()) : null;
    };
  }

  @Override
  public void close() {
    cleanup.close();
  }

  /** Blocks grow with their number, so that their index stays small. */
  private long blockBytes() {
    return BLOCK_BYTES + 16L * blocks.size();
  }

  private void spill() {
    if (file == null) {
      file = SpillFile.of(execution, types, RowSource.EMPTY);
    }
    for (int from = 0, to = 0; from < tail.size(); from = to) {
      long bytes = 0;
      while (to < tail.size() && bytes < blockBytes()) {
        bytes += RowSizes.of(tail.get(to++));
      }
      long offset = file.bytes();
      long first = size - tail.size() + from;
      file.append(execution, tail.subList(from, to));
      blocks.put(first, new Block(first, to - from, offset, (int) (file.bytes() - offset), bytes));
    }
    tail.clear();
    tailBytes = 0;
    room.clear();
  }

  private List<List<Object>> read(Block block) {
    List<List<Object>> rows = cache.get(block);
    if (rows == null) {
      while (cachedBytes > execution.bufferBytes()) {
        cachedBytes -= cache.pollFirstEntry().getKey().heapBytes();
      }
      room.clear();
      if (block.heapBytes() > execution.bufferBytes()) {
        room.hold(block.heapBytes(), "long rows");
      }
      rows = Objects.requireNonNull(file).read(block.offset(), block.length(), block.count());
      cache.put(block, rows);
      cachedBytes += block.heapBytes();
    }
    return rows;
  }

  private void free() {
    room.close();
    tail.clear();
    cache.clear();
    if (file != null) {
      file.close();
    }
  }
}
