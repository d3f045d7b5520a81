package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Aggregates by group. When it holds many groups it gives them out and starts afresh. */
final class GroupingSink implements Sink {
  private static final int GROUP_BYTES = 64;
  private static final int VALUE_BYTES = 32;

  private record Group(List<@Nullable Object> values, List<Accumulator> accumulators) {}

  private final CompiledPlan plan;
  private final List<Aggregate> aggregates;
  private final KeyCodec groupCodec;
  private final MemoryAccount memory;
  private final int pageBytes;
  private final Map<Bytes, Group> groups = new LinkedHashMap<>();
  private long bytes;

  GroupingSink(
      CompiledPlan plan, Operation.Summarize summary, int pageBytes, MemoryAccount memory) {
    this.pageBytes = pageBytes;
    this.plan = plan;
    this.aggregates = summary.aggregates();
    this.groupCodec = KeyCodec.forTypes(summary.groups().stream().map(Expr::type).toList());
    this.memory = memory;
  }

  @Override
  public boolean add(Frame frame, Bytes row) {
    List<@Nullable Object> values = plan.keys(frame);
    Bytes key = values.isEmpty() ? Bytes.EMPTY : groupCodec.encode(values);
    Group group = groups.get(key);
    if (group == null) {
      group = new Group(values, aggregates.stream().map(Aggregate::newAccumulator).toList());
      groups.put(key, group);
      count(2L * key.length() + GROUP_BYTES * (1L + aggregates.size()));
    }
    long kept = 0;
    for (int i = 0; i < aggregates.size(); i++) {
      Object value = plan.aggregated().get(i).evaluate(frame);
      if (keepsValues(aggregates.get(i))) {
        long weight = VALUE_BYTES + Values.weight(value);
        kept += weight;
        RowLimits.require(kept, CompiledPlan.mostComputed(frame));
        count(Heap.ofArray(weight));
      }
      group.accumulators().get(i).add(value);
    }
    return true;
  }

  private static boolean keepsValues(Aggregate aggregate) {
    Type type = aggregate.type();
    return aggregate.distinct()
        || type.isText()
        || type.kind() == Type.Kind.BYTEA
        || type.kind() == Type.Kind.JSONB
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
      var values = new ArrayList<>(group.values());
      group.accumulators().forEach(accumulator -> values.add(accumulator.state()));
      page.add(Tuple.of(plan.resultTypes(), values));
    }
    groups.clear();
    memory.add(-bytes);
    bytes = 0;
    return page;
  }

  @Override
  public boolean isEmpty() {
    return groups.isEmpty();
  }
}
