package io.anabranch.shard.query;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Link;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.role.TableReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Operation.Linked} in one slice. It declines where a read is long or fails on a
 * value, since the query may never need that part of it.
 */
public final class LinkedScan implements Pass {
  /** About a millisecond of work, which is all that is lost by declining. */
  private static final int MOST_BYTES = 256 << 10;

  /** It only stops costly expressions, and leaves room for a thread that loses its processor. */
  private static final long MOST_NANOS = Duration.ofMillis(100).toNanos();

  private static final int KEY_COST_BYTES = 96;
  private static final Scan.Slice DECLINED = new Scan.Slice(List.of(), false);

  /** The rows that one link reads. */
  public record Source(TableReader table, OwnRows own) {}

  private static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(null, null, false, false);
    }
  }

  private final Compiler.Linked plan;
  private final Arguments arguments;
  private final List<Source> sources;
  private final List<Tuple> results = new ArrayList<>();
  private long left = MOST_BYTES;
  private long mostNanos = MOST_NANOS;
  private long pageLeft;
  private volatile @Nullable Scan running;
  private volatile boolean cancelled;

  public LinkedScan(Compiler.Linked plan, Arguments arguments, List<Source> sources) {
    this.plan = plan;
    this.arguments = arguments;
    this.sources = sources;
    this.pageLeft = Math.min(MOST_BYTES, arguments.pageBytes());
  }

  /** Returns its results, or null if they take more than a loop can spare, or it declines. */
  public Scan.@Nullable Slice allIfBrief(LongSupplier nanos) {
    left = Scan.BRIEF_BYTES;
    mostNanos = Scan.BRIEF_NANOS;
    Scan.Slice all = glance(nanos);
    return all.results().isEmpty() ? null : all;
  }

  @Override
  public Scan.Slice next(LongSupplier nanos) {
    return glance(nanos);
  }

  @Override
  public Scan.Slice glance(LongSupplier nanos) {
    long start = nanos.getAsLong();
    try {
      List<List<Tuple>> found = new ArrayList<>();
      for (CompiledLink link : plan.links()) {
        List<Tuple> rows = new ArrayList<>();
        for (Arguments run :
            link.runs(
                inputs(link, found),
                arguments,
                Steps.boundedForEachRow(LinkedScan::decline, _ -> decline()),
                bytes -> spend((long) KEY_COST_BYTES + bytes))) {
          if (nanos.getAsLong() - start > mostNanos) {
            return DECLINED;
          }
          rows.addAll(run(found.size(), run, nanos));
        }
        found.add(rows);
      }
      return new Scan.Slice(results, false);
    } catch (TooLarge _) {
      return DECLINED;
    } catch (SqlException e) {
      if (e.state().blamesValues() || e.state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        return DECLINED;
      }
      throw e;
    }
  }

  private List<List<@Nullable Object>> inputs(CompiledLink link, List<List<Tuple>> found) {
    List<@Nullable Object> given = arguments.parameters().decode(plan.parameterTypes());
    if (link.parent() == Link.NO_PARENT) {
      return List.of(given);
    }
    List<Type> types = plan.links().get(link.parent()).read().plan().resultTypes();
    List<Tuple> rows = new ArrayList<>(found.get(link.parent()));
    rows.add(Tuple.of(types, Collections.nCopies(types.size(), null)));
    return Lists.transform(
        rows,
        row -> {
          List<@Nullable Object> input = new ArrayList<>(given);
          input.addAll(row.decode(types));
          return input;
        });
  }

  private List<Tuple> run(int place, Arguments run, LongSupplier nanos) {
    Source source = sources.get(place);
    try (var scan =
        new Scan(plan.links().get(place).read().plan(), run, source.table(), source.own())) {
      running = scan;
      Scan.Slice slice = scan.allIfQuick(nanos, (int) left, mostNanos);
      if (slice == null) {
        throw new TooLarge();
      }
      spend(scan.scannedBytes());
      Tuple result =
          Tuple.of(
              plan.resultTypes(),
              List.of(
                  (long) place,
                  run.parameters().row(),
                  ArrayValue.of(Lists.transform(slice.results(), Tuple::row))));
      pageLeft -= result.weight();
      if (pageLeft < 0) {
        decline();
      }
      results.add(result);
      return slice.results();
    }
  }

  private void spend(long bytes) {
    left -= bytes;
    if (left <= 0 || cancelled) {
      decline();
    }
  }

  private static void decline() {
    throw new TooLarge();
  }

  @Override
  public void cancel() {
    cancelled = true;
    Scan scan = running;
    if (scan != null) {
      scan.cancel();
    }
  }

  @Override
  public void close() {
    // Each read's scan has closed within the slice.
  }
}
