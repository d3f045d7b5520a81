package io.anabranch.query.run;

import java.util.List;

/** The memory that one operator holds rows in. It is freed with its execution at the latest. */
public final class Room implements AutoCloseable {

  private final Execution execution;
  private final MemoryBudget.Account memory;
  private final RowSource cleanup;
  private long heldBytes;

  Room(Execution execution) {
    this.execution = execution;
    this.memory = execution.host().memory().open();
    this.cleanup = execution.owning(RowSource.EMPTY, memory::close);
  }

  /** Counts a row, or fails with 53200. */
  public void hold(List<Object> row, String purpose) {
    hold(RowSizes.of(row), purpose);
  }

  void hold(long bytes, String purpose) {
    memory.reserve(bytes, purpose);
    heldBytes += bytes;
  }

  /** Counts a row, and returns false if it is time to spill. */
  boolean tryHold(List<Object> row) {
    long size = RowSizes.of(row);
    heldBytes += size;
    return (memory.tryReserve(size) || heldBytes < execution.bufferBytes())
        && heldBytes <= QueryLimits.SORT_MEMORY_BYTES;
  }

  void clear() {
    heldBytes = 0;
    memory.releaseAll();
  }

  @Override
  public void close() {
    cleanup.close();
  }
}
