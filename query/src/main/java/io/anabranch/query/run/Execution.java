package io.anabranch.query.run;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.type.Zone;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a planned statement: the values of its {@link ParameterSlots}, and what it must free.
 */
public final class Execution implements AutoCloseable {
  private static final int COPIES_OF_A_ROW = 3;
  private static final int SHORT_ROW_BYTES = 64 << 10;

  private static final int BUFFERS_BYTES = 8 << 20;
  private static final int CHECKS_PER_YIELD = 1 << 16;

  private final Host host;
  private final ParameterSlots slots;
  private final @Nullable Object[] values;

  private final Environment environment;
  private final MemoryBudget.Account memory;
  private final Frame frame;
  private final LongValues longValues = new LongValues();
  private @Nullable Map<Object, Object> remembered;
  private @Nullable Set<Runnable> cleanups;
  private long longestRow = SHORT_ROW_BYTES;

  private int checks;
  private boolean measured;

  /** What a run needs from the process that it is in. */
  public interface Host {
    Environment environment();

    /** Returns the session's present time zone. */
    Zone zone();

    MemoryBudget memory();

    /** Returns the folder for temporary files. */
    Path scratch();

    long freeScratchBytes();

    long nanos();

    void checkCancelled();

    /** Also lets other work have the processor. */
    void yieldAndCheck();

    /** Is called when the run ends. */
    void close();
  }

  public Execution(Host host, ParameterSlots slots, List<Object> parameters) {
    this.host = host;
    this.slots = slots;

    this.values = parameters.toArray(new Object[slots.size()]);
    this.environment = host.environment();
    this.memory = host.memory().open();
    this.frame =
        new Frame(Formula.NO_ROW, new SlotValues(), environment)
            .counting(Steps.checkedBy(host::yieldAndCheck, this::makeRoom));
  }

  /** Keeps room for the longest row that the statement has computed, and for sending it on. */
  public void makeRoomForRow(long bytes) {
    if (bytes > longestRow) {
      memory.reserve(COPIES_OF_A_ROW * (bytes - longestRow), "a computed row");
      longestRow = bytes;
    }
  }

  private void makeRoom(long bytes) {
    if (bytes > 0) {
      memory.reserve(bytes, "an expression's values");
    } else {
      memory.release(-bytes);
    }
  }

  /**
   * Returns what an operator may hold without asking, so that its batches and runs are never tiny.
   * The more are at work, the less each gets.
   */
  int bufferBytes() {
    return Math.clamp(
        BUFFERS_BYTES / (cleanups == null ? 1 : cleanups.size() + 1), 8 << 10, 1 << 20);
  }

  public Host host() {
    return host;
  }

  public ParameterSlots slots() {
    return slots;
  }

  public Zone zone() {
    return host.zone();
  }

  /** Has each step count its rows and time, for EXPLAIN ANALYZE. */
  public void measure() {
    measured = true;
  }

  public boolean isMeasured() {
    return measured;
  }

  public Environment environment() {
    return environment;
  }

  public void checkCancelled() {
    if (++checks % CHECKS_PER_YIELD == 0) {
      host.yieldAndCheck();
    } else {
      host.checkCancelled();
    }
  }

  public @Nullable Object get(int slot) {
    ParameterSlots.Computation computation = slots.computation(slot);
    return computation == null ? values[slot] : computation.compute(this);
  }

  /** Returns whether a slot is worked out by the gateway, as a subquery is. */
  public boolean isComputed(int slot) {
    return slots.computation(slot) != null;
  }

  public void load(List<Expr.Parameter> registers, List<Object> row) {
    for (int i = 0; i < registers.size(); i++) {
      int slot = registers.get(i).index();
      longValues.remove(values[slot]);
      values[slot] = keep(row.get(i));
    }
  }

  /** Counts a value that outlasts its row, as a register's or a subquery's does, and returns it. */
  @Nullable Object keep(@Nullable Object value) {
    longValues.add(value);
    makeRoomForRow(longValues.bytes() / COPIES_OF_A_ROW);
    return value;
  }

  /** Counts a row that stays in memory until the statement ends. */
  public void hold(List<Object> row, String purpose) {
    memory.reserve(RowSizes.of(row), purpose);
  }

  /** Returns rows that are made from some values, which are counted until the rows are closed. */
  public RowSource holding(List<Object> sources, RowSource rows) {
    long bytes = RowSizes.of(sources);
    if (bytes <= SHORT_ROW_BYTES) {
      return rows;
    }
    var room = new Room(this);
    room.hold(bytes, "the rows of a function");
    return rows.onClose(room::close);
  }

  /** Returns what was computed for the key earlier in this run, or computes it. */
  public <T> T once(Object key, Class<T> type, Supplier<T> computation) {
    if (remembered == null) {
      remembered = new HashMap<>();
    }
    Object known = remembered.get(key);
    if (known == null) {
      known = computation.get();
      remembered.put(key, known);
    }
    return type.cast(known);
  }

  private record Value(@Nullable Object value) {}

  /** Does the same for a value of SQL, which may be NULL. */
  public @Nullable Object valueOnce(Object key, Supplier<@Nullable Object> computation) {
    return once(key, Value.class, () -> new Value(computation.get())).value();
  }

  public void forgetValue(Object key) {
    forget(key, Value.class);
  }

  /** Removes, and returns, what {@link #once} has computed for the key. */
  public <T> Optional<T> forget(Object key, Class<T> type) {
    return Optional.ofNullable(remembered == null ? null : type.cast(remembered.remove(key)));
  }

  /**
   * Returns the rows, whose resources are freed when they are closed or, after an error, when this
   * run is.
   */
  public RowSource owning(RowSource rows, Runnable cleanup) {
    if (cleanups == null) {
      cleanups = new HashSet<>();
    }
    Set<Runnable> open = cleanups;
    open.add(cleanup);
    return rows.onClose(() -> {
      if (open.remove(cleanup)) {
        cleanup.run();
      }
    });
  }

  @Override
  public void close() {
    if (cleanups != null) {
      List<Runnable> remaining = List.copyOf(cleanups);
      cleanups.clear();
      remaining.forEach(Runnable::run);
    }
    host.close();
    memory.close();
  }

  Frame frame() {
    return frame;
  }

  private final class SlotValues extends AbstractList<Object> {
    @Override
    public @Nullable Object get(int slot) {
      return Execution.this.get(slot);
    }

    @Override
    public int size() {
      return values.length;
    }
  }
}
