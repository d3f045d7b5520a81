package io.anabranch.gateway.exec;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.MemoryBudget;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a planned statement: the values of its {@link Slots}, and what it must free. */
public final class Execution implements AutoCloseable {
  private static final int COPIES_OF_A_ROW = 3;
  private static final int SHORT_ROW_BYTES = 64 << 10;

  private final Session session;
  private final Slots slots;
  private final @Nullable Object[] values;
  private final int parameterCount;
  private final Environment environment;
  private final MemoryBudget.Account memory;
  private final Frame frame;
  private @Nullable Map<Object, Object> remembered;
  private @Nullable Set<Runnable> cleanups;
  private long longestRow = SHORT_ROW_BYTES;
  private @Nullable ReadSet reads;
  private @Nullable ReadSet onlyRead;
  private @Nullable ReadPoint readPoint;
  private boolean askedShards;
  private boolean schemaIsSure;
  private boolean cursor;

  public Execution(Session session, Slots slots, List<Object> parameters) {
    this.session = session;
    this.slots = slots;
    this.parameterCount = parameters.size();
    this.values = parameters.toArray(new Object[slots.size()]);
    this.environment = session.work().statementEnvironment();
    this.memory = session.services().memory().open();
    this.frame =
        new Frame(Formula.NO_ROW, new SlotValues(), environment)
            .counting(Steps.checkedBy(session.cancellation()::yieldAndCheck, this::makeRoom));
  }

  /** Keeps room for the longest row that the statement has computed, and for sending it on. */
  void makeRoomForRow(long bytes) {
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

  public Session session() {
    return session;
  }

  public Environment environment() {
    return environment;
  }

  public int shardCount() {
    return session.services().cluster().shardCount();
  }

  /**
   * Says that the statement may go to the shards more than once, for these reads. Only the first
   * call counts, so it must name them all.
   */
  public void expect(ReadSet several) {
    if (reads == null) {
      reads = several;
    }
  }

  /** Names the statement's one read, which chooses its own instant unless a row comes first. */
  public void expectOnly(ReadSet read) {
    onlyRead = read;
  }

  /** Notes that other statements may run before this one's last row is sent. */
  public void noteCursor() {
    cursor = true;
  }

  public boolean isCursor() {
    return cursor;
  }

  public void checkCancelled() {
    session.cancellation().check();
  }

  public @Nullable Object get(int slot) {
    Slots.Computation computation = slots.computation(slot);
    return computation == null ? values[slot] : computation.compute(this);
  }

  /** Returns whether a slot is worked out by the gateway, as a subquery is. */
  public boolean isComputed(int slot) {
    return slots.computation(slot) != null;
  }

  public @Nullable List<?> array(int parameter) {
    return (List<?>) values[parameter];
  }

  public void load(List<Expr.Parameter> registers, List<Object> row) {
    for (int i = 0; i < registers.size(); i++) {
      values[registers.get(i).index()] = row.get(i);
    }
  }

  /** Counts a row that stays in memory until the statement ends. */
  public void hold(List<Object> row, String purpose) {
    memory.reserve(RowSizes.of(row), purpose);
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

  /** Takes note of the shards' answer, and warns of misfits, once for each table. */
  public void noteResult(Result result, Table table) {
    askedShards = true;
    if (result.misfits()) {
      once(
          table.id(),
          Boolean.class,
          () -> {
            session.warn(
                new SqlException(
                    SqlState.WARNING,
                    "table \""
                        + table.name()
                        + "\" has production rows that do not fit this branch's schema (misfits)",
                    null,
                    "Run `anabranch branch misfits " + session.databaseName() + "` to list them."));
            return true;
          });
    }
  }

  @Override
  public void close() {
    if (cleanups != null) {
      cleanups.forEach(Runnable::run);
      cleanups.clear();
    }
    if (readPoint != null) {
      readPoint.close();
    }
    memory.close();
  }

  /**
   * Makes sure that the planned schema is production's or the branch's, also for reads that are
   * still to come or were never needed. Once a row has gone to the client, the statement can no
   * longer be planned again.
   */
  public void requireSchema(long version) {
    if (session.isolation().transactionPoint() != null) {
      return;
    }
    if (!askedShards && onlyRead != null) {
      expect(onlyRead);
    }
    if (reads != null) {
      session.isolation().requireSchema(Objects.requireNonNull(readPoint()), version);
      schemaIsSure = true;
    } else if (!askedShards) {
      session.isolation().requireSchema(version);
    }
  }

  /** Returns whether it has its first row, and an instant for the reads that are still to come. */
  boolean isSchemaSure() {
    return schemaIsSure;
  }

  /** Returns the instant to read as of, or null if the statement's only read may choose one. */
  @Nullable ReadPoint readPoint() {
    ReadPoint ofTransaction = session.isolation().transactionPoint();
    if (ofTransaction != null) {
      return ofTransaction;
    }
    if (readPoint == null && reads != null) {
      readPoint = reads.choose(this);
    }
    return readPoint;
  }

  int parameterCount() {
    return parameterCount;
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
