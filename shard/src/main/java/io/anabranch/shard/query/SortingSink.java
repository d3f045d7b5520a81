package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Index;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;

/** Keeps the first results in a given order, and gives them out once the scan has ended. */
final class SortingSink implements Sink {
  private static final long MAX_BYTES = 256 << 20;

  private record Ranked(Bytes key, Tuple result) {
    long weight() {
      return 80L + key.length() + result.weight();
    }

    long heapBytes() {
      return 80L + Heap.ofArray(key.length()) + Heap.ofArray(result.weight());
    }
  }

  private final CompiledPlan plan;
  private final KeyCodec order;
  private final Function<Frame, Tuple> result;
  private final long wanted;
  private final int pageBytes;
  private final MemoryAccount memory;
  private final PriorityQueue<Ranked> lastFirst =
      new PriorityQueue<>(Comparator.comparing(Ranked::key).reversed());
  private final Deque<Tuple> sorted = new ArrayDeque<>();
  private long bytes;

  SortingSink(
      CompiledPlan plan,
      List<Index.Part> order,
      Function<Frame, Tuple> result,
      long wanted,
      int pageBytes,
      MemoryAccount memory) {
    this.pageBytes = pageBytes;
    this.plan = plan;
    this.order = KeyCodec.forIndex(order);
    this.result = result;
    this.wanted = wanted;
    this.memory = memory;
  }

  @Override
  public boolean add(Frame frame) {
    Bytes key = order.encode(Arrays.asList(plan.keys(frame)));
    if (lastFirst.size() == wanted) {
      if (key.compareTo(lastFirst.element().key()) >= 0) {
        return true;
      }
      Ranked last = lastFirst.remove();
      memory.add(-last.heapBytes());
      bytes -= last.weight();
    }
    var ranked = new Ranked(key, result.apply(frame));
    memory.add(ranked.heapBytes());
    bytes += ranked.weight();
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the sort needs more than " + (MAX_BYTES >> 20) + " MB on one shard",
          null,
          "Add a LIMIT, or order by the primary key or an index.");
    }
    lastFirst.add(ranked);
    return true;
  }

  @Override
  public boolean full() {
    return false;
  }

  @Override
  public List<Tuple> take(boolean ended) {
    while (ended && !lastFirst.isEmpty()) {
      sorted.push(lastFirst.remove().result());
    }
    var page = new ArrayList<Tuple>();
    for (long taken = 0; taken < pageBytes && !sorted.isEmpty(); taken += page.getLast().weight()) {
      page.add(sorted.pop());
    }
    return page;
  }

  @Override
  public boolean isEmpty() {
    return lastFirst.isEmpty() && sorted.isEmpty();
  }
}
