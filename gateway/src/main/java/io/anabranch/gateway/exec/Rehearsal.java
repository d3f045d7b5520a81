package io.anabranch.gateway.exec;

import com.google.common.collect.LinkedListMultimap;
import io.anabranch.base.Bytes;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Draws;
import io.anabranch.model.type.Type;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
  private final LinkedListMultimap<Effect, Optional<Object>> effects = LinkedListMultimap.create();
  private @Nullable Integer endedAt;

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
    List<Optional<Object>> results = effects.get(new Effect(caller, arguments));
    if (endedAt != null) {
      return (results.isEmpty() ? call.get() : results.removeFirst()).orElse(null);
    }
    execution.hold(arguments, "a cursor's calls of functions");
    Optional<Object> result = call.get();
    results.add(result);
    return result.orElse(null);
  }

  long draw(Draws.Kind kind, LongSupplier fresh) {
    RowSource drawn =
        answer(
            kind,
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
