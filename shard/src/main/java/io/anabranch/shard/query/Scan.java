package io.anabranch.shard.query;

import com.google.common.util.concurrent.Runnables;
import io.anabranch.base.Heap;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.RowView;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.role.TableReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A filtered pass over one table, a slice at a time. A slice does bounded work, so that scans take
 * turns and can be cancelled. It is for one thread at a time.
 */
public final class Scan implements Pass {

  /** A statement with a limit may need few candidates, so it asks for few at a time. */
  private static final int FEW_CANDIDATES_BYTES = 4 << 10;

  private static final int SLICE_BYTES = 4 << 20;
  private static final int LARGE_PAGE_BYTES = 2 << 20;
  private static final int ROW_COST_BYTES = 64;
  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();
  private static final int GLANCE_BYTES = 128 << 10;
  private static final long GLANCE_NANOS = Duration.ofMillis(5).toNanos();
  static final int BRIEF_BYTES = 32 << 10;
  static final long BRIEF_NANOS = Duration.ofMillis(1).toNanos();
  private static final int ROWS_PER_CLOCK_READ = 8;

  /** The results of one slice. */
  public record Slice(List<Tuple> results, boolean more, Rivals.@Nullable Estimates estimates) {
    public Slice(List<Tuple> results, boolean more) {
      this(results, more, null);
    }

    /** Returns the rows that the scan of an operation that locks has found. */
    public List<Candidate> candidates() {
      return results.stream().map(Candidate::decode).toList();
    }
  }

  private static final Slice NOTHING_YET = new Slice(List.of(), true);

  private static final class CostlyRow extends RuntimeException {
    CostlyRow() {
      super(null, null, false, false);
    }
  }

  private final CompiledPlan plan;
  private final Arguments arguments;
  private final TableReader table;
  private final OwnRows own;
  private Frame frame;
  private ScannedRows rows;
  private final MemoryAccount memory = new MemoryAccount();
  private Sink sink;
  private final boolean filters;
  private Predicate<RowView> wanted = _ -> true;
  private boolean mustBeQuick;
  private boolean ended;
  private boolean planCounted;
  private Runnable releaseParameters = Runnables.doNothing();
  private long heldPageBytes;
  private long scanned;
  private volatile boolean cancelled;

  /**
   * Starts a scan. That of a query gives its results. That of an operation that locks gives the
   * candidates, with no limit, since some may not match once they are locked.
   */
  public Scan(CompiledPlan plan, Arguments arguments, TableReader table, OwnRows own) {
    TableReader.Untranslated stored =
        plan.operation().locks() || !own.written().isEmpty() || !own.rows().isEmpty()
            ? null
            : table.untranslated();
    CompiledPlan direct = stored == null ? null : plan.over(stored.mapping());
    this.plan = direct == null ? plan : direct;
    this.arguments = arguments;
    this.table = stored == null || direct == null ? table : stored.rows();
    this.own = own;
    this.filters = !(arguments.begun() instanceof Begun.ByQuery);
    begin();
  }

  private void begin() {
    this.frame = plan.frame(arguments, Steps.boundedForEachRow(this::onCostlyRow, memory::add));
    Rivals rivals = arguments.rivals();
    this.rows = rivals == null ? plannedRows() : new Race(plan, arguments, rivals, table, own);
    this.sink = sink(plan, arguments, memory);
    this.ended = arguments.satisfiedBy(0) && plan.operation() instanceof Operation.Select;
  }

  private VisibleRows plannedRows() {
    return new VisibleRows(
        table, plan.codec(), plan.way(arguments), arguments.keys(), own, arguments.limit());
  }

  /** Narrows a scan that locks, before its first slice, to the rows that also pass a test. */
  public void keepOnly(Predicate<RowView> test) {
    wanted = test;
  }

  @Override
  public Slice next(LongSupplier nanos) {
    return next(nanos, SLICE_BYTES, SLICE_NANOS);
  }

  /** Returns all its results, or null if they are many or a row is costly. It is then of no use. */
  public @Nullable Slice allIfQuick(LongSupplier nanos) {
    return allIfQuick(nanos, SLICE_BYTES, SLICE_NANOS);
  }

  /** Does likewise, within the little that a loop can spare. */
  public @Nullable Slice allIfBrief(LongSupplier nanos) {
    // It ends before any rival would be tried.
    rows = plannedRows();
    return allIfQuick(nanos, BRIEF_BYTES, BRIEF_NANOS);
  }

  @Nullable Slice allIfQuick(LongSupplier nanos, int mostBytes, long mostNanos) {
    Slice slice = ifQuick(() -> next(nanos, mostBytes, mostNanos));
    return slice == null || slice.more() ? null : slice;
  }

  /** Gives up, in the middle of a row, at one that is costly or very large. */
  private @Nullable Slice ifQuick(Supplier<Slice> work) {
    mustBeQuick = true;
    try {
      return MemoryAccount.LARGE_ROWS.runIfSmall(work);
    } catch (CostlyRow _) {
      return null;
    } finally {
      mustBeQuick = false;
    }
  }

  private Slice next(LongSupplier nanos, int mostBytes, long mostNanos) {
    return MemoryAccount.LARGE_ROWS.run(() -> {
      read(nanos, mostBytes, mostNanos);
      return take();
    });
  }

  @Override
  public Slice glance(LongSupplier nanos) {
    Slice seen =
        ifQuick(() -> {
          read(nanos, GLANCE_BYTES, GLANCE_NANOS);
          return ended || sink.full() ? take() : NOTHING_YET;
        });
    if (seen != null) {
      return seen;
    }
    // It has given nothing yet, so the next slice can start again.
    close();
    begin();
    return NOTHING_YET;
  }

  /** Returns what the last slice read, with a fixed cost added for each row. */
  long scannedBytes() {
    return scanned;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  private void onCostlyRow() {
    requireWanted();
    if (mustBeQuick) {
      throw new CostlyRow();
    }
  }

  private void requireWanted() {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the scan was closed");
    }
  }

  private void read(LongSupplier nanos, int mostBytes, long mostNanos) {
    requireWanted();
    if (!planCounted) {
      plan.scanOpened();
      planCounted = true;
      releaseParameters = LongParameters.holdFor(frame);
    }
    scanned = 0;
    if (!ended && !sink.full() && !rows.showNext(new SliceReader(nanos, mostBytes, mostNanos))) {
      ended = true;
    }
    frame.view().release();
    if (ended) {
      // The allocator is quickest where the thread that took memory also gives it back.
      rows.close();
    }
  }

  /** Filters the rows of one slice into the sink. */
  private final class SliceReader implements RowIntake {
    private final LongSupplier nanos;
    private final int mostBytes;
    private final long deadline;
    private int count;

    SliceReader(LongSupplier nanos, int mostBytes, long mostNanos) {
      this.nanos = nanos;
      this.mostBytes = mostBytes;
      this.deadline = nanos.getAsLong() + mostNanos;
    }

    @Override
    public boolean read(byte[] row, int from, int length) {
      if (matches(row, from, length)) {
        add();
      }
      return goesOn();
    }

    @Override
    public boolean matches(byte[] row, int from, int length) {
      scanned += ROW_COST_BYTES + length;
      LargeWork.expect(length);
      frame.row(row, from, length);
      return (!filters || plan.matches(frame)) && wanted.test(frame.view());
    }

    @Override
    public void add() {
      ended = !sink.add(frame);
    }

    @Override
    public boolean goesOn() {
      frame.makeRoomForRow(0);
      return !ended && scanned < mostBytes && !sink.full() && !isLate();
    }

    private boolean isLate() {
      return (++count % ROWS_PER_CLOCK_READ == 0 || frame.wasCostly())
          && nanos.getAsLong() - deadline > 0;
    }
  }

  private Slice take() {
    List<Tuple> results = sink.take(ended);
    long bytes = 0;
    for (Tuple tuple : results) {
      bytes += Heap.ofArray(tuple.weight());
    }
    // A large last page is counted too, until its reader asks for the next and finds the end.
    boolean more = !ended || !sink.isEmpty() || bytes > LARGE_PAGE_BYTES;
    if (more) {
      holdInstead(bytes);
    }
    return new Slice(results, more, rows.estimates());
  }

  /** An open scan's latest page stays in memory until the next is asked for. */
  private void holdInstead(long bytes) {
    memory.add(bytes - heldPageBytes);
    heldPageBytes = bytes;
    memory.trim();
  }

  @Override
  public void close() {
    rows.close();
    memory.close();
    releaseParameters.run();
    releaseParameters = Runnables.doNothing();
    if (planCounted) {
      planCounted = false;
      plan.scanClosed();
    }
  }

  private static Sink sink(CompiledPlan plan, Arguments arguments, MemoryAccount memory) {
    if (plan.operation() instanceof Operation.Summarize summary) {
      return new GroupingSink(plan, summary, arguments.pageBytes(), memory);
    }
    boolean locks = plan.operation().locks();
    boolean limited = arguments.limit() != Arguments.NO_LIMIT;
    long wanted = limited && !locks ? arguments.limit() : Long.MAX_VALUE;
    Function<Frame, Tuple> result =
        locks ? frame -> Candidate.encode(plan, frame.view().copy()) : frame -> plan.output(frame);
    if (plan.operation() instanceof Operation.Select select && !select.order().isEmpty()) {
      return new SortingSink(plan, select.order(), result, wanted, arguments.pageBytes(), memory);
    }
    return new StreamingSink(
        result,
        wanted,
        !locks ? arguments.pageBytes() : limited ? FEW_CANDIDATES_BYTES : Arguments.PAGE_BYTES);
  }
}
