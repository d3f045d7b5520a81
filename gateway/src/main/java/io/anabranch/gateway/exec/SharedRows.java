package io.anabranch.gateway.exec;

import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.limits.MemoryBudget;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a query, for several readers. Rows are computed as the foremost reader asks for them,
 * until they outgrow memory: then all the rest go to a file.
 */
public final class SharedRows implements AutoCloseable {
  private final Execution execution;
  private final List<Type> types;
  private final RowSource source;
  private final MemoryBudget.Account memory;
  private final List<List<Object>> held = new ArrayList<>();
  private long heldBytes;
  private boolean exhausted;
  private @Nullable SpillFile rest;
  private @Nullable RuntimeException failure;

  public SharedRows(Execution execution, List<Type> types, RowSource source) {
    this.execution = execution;
    this.types = types;
    this.source = execution.owning(source, this::free);
    this.memory = execution.session().services().memory().open();
  }

  /** Returns the rows from the first on. */
  public RowSource open() {
    return new RowSource() {
      private int next;
      private @Nullable RowSource spilled;

      @Override
      public @Nullable List<Object> next() {
        do {
          if (next < held.size()) {
            return held.get(next++);
          }
          if (spilled == null && rest != null) {
            spilled = rest.read();
          }
          List<Object> row = spilled == null ? null : spilled.next();
          if (row != null) {
            return row;
          }
        } while (holdAnother());
        return null;
      }
    };
  }

  @Override
  public void close() {
    source.close();
  }

  /** The source has gone past a row that failed, so each reader must meet the same failure. */
  private boolean holdAnother() {
    if (failure != null) {
      throw failure;
    }
    try {
      return computeAnother();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private boolean computeAnother() {
    List<Object> row = exhausted ? null : source.next();
    if (row == null) {
      exhausted = true;
      return false;
    }

    held.add(row);
    long size = RowSizes.of(row);
    heldBytes += size;
    if (!memory.tryReserve(size) || heldBytes > Limits.SORT_MEMORY_BYTES) {
      exhausted = true;
      rest = SpillFile.of(execution, types, source);
    }
    return true;
  }

  private void free() {
    memory.close();
    held.clear();
    if (rest != null) {
      rest.close();
    }
  }
}
