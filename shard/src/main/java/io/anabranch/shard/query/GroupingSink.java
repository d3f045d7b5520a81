package io.anabranch.shard.query;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Aggregates by group. When it holds many groups it gives them out and starts afresh. */
final class GroupingSink implements Sink {
  private static final int GROUP_BYTES = 64;
  private static final int VALUE_BYTES = 32;

  private static final int RECENT_GROUPS = 256;

  private static final class Group {
    final @Nullable Object[] values;
    final Accumulator[] accumulators;

    Group(@Nullable Object[] values, Accumulator[] accumulators) {
      this.values = values;
      this.accumulators = accumulators;
    }
  }

  private final CompiledPlan plan;
  private final List<Aggregate> aggregates;
  private final KeyCodec groupCodec;
  private final MemoryAccount memory;
  private final int pageBytes;
  private final Map<Bytes, Group> groups = new LinkedHashMap<>();
  private final Evaluator[] arguments;
  private final boolean[] keepsValues;

  /** Groups by the hash of their values, which spares encoding a key. Without keys there is one. */
  private final @Nullable Group[] recent;

  private long bytes;

  GroupingSink(
      CompiledPlan plan, Operation.Summarize summary, int pageBytes, MemoryAccount memory) {
    this.pageBytes = pageBytes;
    this.plan = plan;
    this.aggregates = summary.aggregates();
    this.groupCodec = KeyCodec.forTypes(summary.groups().stream().map(Expr::type).toList());
    this.memory = memory;
    this.recent = new Group[summary.groups().isEmpty() ? 1 : RECENT_GROUPS];
    this.arguments = plan.aggregated().toArray(Evaluator[]::new);
    this.keepsValues = Booleans.toArray(Lists.transform(aggregates, GroupingSink::keepsValues));
  }

  @Override
  public boolean add(Frame frame) {
    Group group = groupOf(frame);
    long kept = 0;
    for (int i = 0; i < keepsValues.length; i++) {
      Object value = arguments[i].evaluate(frame);
      if (keepsValues[i]) {
        long weight = VALUE_BYTES + Values.weight(value);
        kept += weight;
        RowLimits.require(kept, CompiledPlan.mostComputed(frame));
        count(CompiledPlan.heapOf(value, weight));
      }
      group.accumulators[i].add(value);
    }
    return true;
  }

  private Group groupOf(Frame frame) {
    Group only = recent.length == 1 ? recent[0] : null;
    if (only != null) {
      return only;
    }
    @Nullable Object[] values = plan.keys(frame);
    int place = Arrays.hashCode(values) & (recent.length - 1);
    Group group = recent[place];
    if (group == null || !Arrays.equals(group.values, values)) {
      group =
          groups.computeIfAbsent(
              groupCodec.encode(Arrays.asList(values)),
              key -> {
                count(2L * key.length() + GROUP_BYTES * (1L + aggregates.size()));
                for (Object value : values) {
                  count(value instanceof ArrayValue array ? array.heapBytes() : 0);
                }
                return new Group(
                    values,
                    aggregates.stream().map(Aggregate::newAccumulator).toArray(Accumulator[]::new));
              });
      recent[place] = group;
    }
    return group;
  }

  private static boolean keepsValues(Aggregate aggregate) {
    Type type = aggregate.type();
    return aggregate.distinct()
        || type.isText()
        || type.kind() == Type.Kind.BYTEA
        || type.isJson()
        || type.isArray();
  }

  private void count(long more) {
    memory.add(more);
    bytes += more;
  }

  @Override
  public boolean full() {
    return bytes >= 4L * pageBytes;
  }

  @Override
  public List<Tuple> take(boolean ended) {
    if (!ended && !full()) {
      return List.of();
    }
    var page = new ArrayList<Tuple>(groups.size());
    for (Group group : groups.values()) {
      var values = new ArrayList<@Nullable Object>(Arrays.asList(group.values));
      for (Accumulator accumulator : group.accumulators) {
        values.add(accumulator.state());
      }
      page.add(Tuple.of(plan.resultTypes(), values));
    }
    groups.clear();
    Arrays.fill(recent, null);
    memory.add(-bytes);
    bytes = 0;
    return page;
  }

  @Override
  public boolean isEmpty() {
    return groups.isEmpty();
  }
}
