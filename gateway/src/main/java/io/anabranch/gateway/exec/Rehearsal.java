package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Draws;
import io.anabranch.model.type.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the plan of a cursor that locks rows twice. The first pass goes to the end at once: it takes
 * the locks, and records what shards and functions answer. The second gives the results. It runs
 * over those records, and only as far as the client has fetched, as PostgreSQL's plans do. So
 * {@link LockedRows} can leave a row out just when it is read, whatever the query around it.
 */
public final class Rehearsal {
  private final Execution execution;
  private final int newTablesAt;
  private final IdentityHashMap<Object, Recording> recordings = new IdentityHashMap<>();
  private final Map<Drawer, Drawer> drawers = new HashMap<>();

  /** The results that the second pass has yet to use, numbered in the order of all the calls. */
  private final Map<Effect, NavigableMap<Long, Optional<Object>>> effects = new HashMap<>();

  private long latestEffect;
  private boolean latestEffectIsNew;
  private @Nullable Formula evaluating;
  private @Nullable Integer endedAt;

  /** Each has a record of its own, so that the draws of a skipped row go to no other formula. */
  private record Drawer(@Nullable Formula formula, Draws.Kind kind) {}

  private record Effect(Object caller, List<Object> arguments) {}

  private Rehearsal(Execution execution) {
    this.execution = execution;
    this.newTablesAt = execution.session().work().newTables().mark();
  }

  /**
   * Makes the first pass, and returns the rows of the second, which begins when one is asked for.
   *
   * @param check is applied to the first pass's rows, so that it fails now if it would later
   */
  public static Outcome play(
      Execution execution, Function<Execution, Outcome> query, UnaryOperator<RowSource> check) {
    var rehearsal = new Rehearsal(execution);
    execution.beginPass(rehearsal);
    Outcome first = query.apply(execution);
    check.apply(first.rows()).drain(_ -> execution.checkCancelled());
    rehearsal.recordings.values().forEach(Recording::rewind);
    rehearsal.latestEffect = 0;
    rehearsal.endedAt = execution.session().work().mark();
    execution.beginPass(rehearsal);
    return new Outcome(
        first.command(),
        first.count(),
        RowSource.concat(List.of(() -> query.apply(execution).rows())));
  }

  /**
   * Returns an answer, which the second pass gets without asking if the first has asked the same.
   *
   * @param asker the part of the plan that asks
   * @param whole whether the answer is recorded to its end, however much of it is read
   */
  public RowSource answer(
      Object asker, Bytes request, List<Type> types, boolean whole, Supplier<RowSource> ask) {
    if (endedAt == null) {
      return recordings
          .computeIfAbsent(asker, _ -> new Recording(execution, types, whole))
          .record(request, ask);
    }
    Recording recording = recordings.get(asker);
    return recording == null ? ask.get() : recording.replay(request, ask);
  }

  /** Makes a call that changes something, unless the first pass has made it, in whatever order. */
  public @Nullable Object callOnce(
      Object caller, List<Object> arguments, Supplier<Optional<Object>> call) {
    var effect = new Effect(caller, arguments);
    if (endedAt == null) {
      execution.hold(arguments, "a cursor's calls of functions");
      Optional<Object> result = call.get();
      effects.computeIfAbsent(effect, _ -> new TreeMap<>()).put(++latestEffect, result);
      return result.orElse(null);
    }
    NavigableMap<Long, Optional<Object>> results = effects.get(effect);
    if (results == null || results.isEmpty()) {
      latestEffectIsNew = true;
      return call.get().orElse(null);
    }
    latestEffectIsNew = false;
    latestEffect = Objects.requireNonNullElse(results.higherKey(latestEffect), results.firstKey());
    return Objects.requireNonNull(results.remove(latestEffect)).orElse(null);
  }

  /**
   * Makes a call that changes nothing, but may show what {@link #callOnce} has changed. The second
   * pass leaves out the results from before its latest change: they were for rows that it skipped.
   */
  public @Nullable Object observe(
      Object caller, Bytes arguments, Type type, Supplier<Optional<Object>> call) {
    if (latestEffectIsNew) {
      return call.get().orElse(null);
    }
    Supplier<RowSource> ask =
        () -> RowSource.of(List.of(Arrays.asList(call.get().orElse(null), latestEffect)));
    while (true) {
      RowSource answer = answer(caller, arguments, List.of(type, Type.BIGINT), true, ask);
      List<Object> made = Objects.requireNonNull(answer.next());
      if ((Long) made.getLast() >= latestEffect) {
        return made.getFirst();
      }
    }
  }

  /** Makes the draws from now on this formula's, and returns whose they were. */
  @Nullable Formula drawFor(@Nullable Formula formula) {
    Formula earlier = evaluating;
    evaluating = formula;
    return earlier;
  }

  long draw(Draws.Kind kind, LongSupplier fresh) {
    RowSource drawn =
        answer(
            drawers.computeIfAbsent(new Drawer(evaluating, kind), Function.identity()),
            Bytes.EMPTY,
            List.of(Type.BIGINT),
            true,
            () -> RowSource.of(List.of(List.of(fresh.getAsLong()))));
    return (Long) Objects.requireNonNull(drawn.next()).getFirst();
  }

  /** Returns the step as of which the cursor reads the tables that its transaction creates. */
  public int newTablesAt() {
    return newTablesAt;
  }

  boolean isOver() {
    return endedAt != null;
  }

  /** Returns the {@link Work#mark} after which the cursor must see no write. */
  int endedAt() {
    return Objects.requireNonNull(endedAt);
  }
}
