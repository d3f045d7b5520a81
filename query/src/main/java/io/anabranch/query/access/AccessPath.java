package io.anabranch.query.access;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Probe;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the union of some spans of an index, and checks the whole filter on each row.
 *
 * @param index null for the primary key
 * @param probe set if the spans stand for each key of a join's batch
 * @param rivals other paths to all rows that pass the filter, which a shard may find cheaper
 * @param ordersRows whether some order was asked for that not every path has
 */
public record AccessPath(
    Table table,
    @Nullable Index index,
    List<KeySpan> spans,
    @Nullable Expr filter,
    Direction direction,
    @Nullable Probe probe,
    List<AccessPath> rivals,
    boolean ordersRows) {
  /** How a scan relates to the order that was asked for. */
  public enum Direction {
    FORWARD,
    BACKWARD,
    UNORDERED
  }

  /** Returns every way that a shard may take. */
  public Stream<AccessPath> withRivals() {
    return Stream.concat(Stream.of(this), rivals.stream());
  }

  public void forEachSpan(Execution execution, Consumer<KeySpan> action) {
    if (probe == null) {
      spans.forEach(action);
    } else {
      probe.forEachKey(execution, () -> spans.forEach(action));
    }
  }
}
