package io.anabranch.gateway.exec;

import com.google.common.primitives.ImmutableLongArray;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowView;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.Rows;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * New rows of one table, encoded and sorted by shard. Each remembers a number that says where it
 * came from.
 */
public final class RowBatch {
  private static final int BYTES_PER_SHARD = 128 * 1024;
  public static final int MOST_BYTES = 2 << 20;

  /** What is worked out once for a table. */
  public static final class Target {
    private final Table table;
    private final Layout layout;
    private final RowCodec codec;
    private final Column shardKey;
    private final int shardKeyPosition;
    private final @Nullable Evaluator generatedShardKey;

    public Target(Table table) {
      this.table = table;
      this.layout = table.layout();
      this.codec = new RowCodec(layout);
      this.shardKey = table.column(table.shardKey());
      this.shardKeyPosition = table.position(table.shardKey());
      this.generatedShardKey =
          shardKey.generated() == null ? null : Evaluator.compile(shardKey.generated(), layout);
    }

    public Table table() {
      return table;
    }

    public RowCodec codec() {
      return codec;
    }
  }

  private record Part(List<Bytes> rows, ImmutableLongArray.Builder origins) {}

  private final Target target;
  private final @Nullable Part[] parts;
  private final List<Integer> shardOfEachRow = new ArrayList<>();
  private long bytes;

  public RowBatch(Target target, int shardCount) {
    this.target = target;
    this.parts = new Part[shardCount];
  }

  public Target target() {
    return target;
  }

  public int size() {
    return shardOfEachRow.size();
  }

  /**
   * Returns a size that is worth a request to each shard, yet does not hold up their other work.
   */
  public static long fullBytes(int shardCount) {
    return Math.min((long) BYTES_PER_SHARD * shardCount, MOST_BYTES);
  }

  public boolean isFull() {
    return bytes >= fullBytes(parts.length);
  }

  public void add(List<Object> values, long origin) {
    add(target.codec.encode(values), values.get(target.shardKeyPosition), origin);
  }

  public void add(Bytes row, long origin) {
    add(row, target.codec.get(row, target.shardKeyPosition), origin);
  }

  /** Adds a row that a shard gave up. It may end in hidden fields, which move with it. */
  public void addMoved(Bytes row) {
    int end =
        new RowView(target.layout)
            .wrapFirst(target.layout.fields().size(), row.array(), 0, row.length());
    Bytes visible = Bytes.wrap(Arrays.copyOf(row.array(), end));
    place(row, target.codec.get(visible, target.shardKeyPosition), 0);
  }

  /** Returns the rows that belong on a shard. */
  public List<Bytes> rowsOn(int shard) {
    Part part = parts[shard];
    return part == null ? List.of() : part.rows();
  }

  public long bytes() {
    return bytes;
  }

  public Map<Integer, Arguments> route(Arguments base) {
    Map<Integer, Arguments> routed = new TreeMap<>();
    for (int shard = 0; shard < parts.length; shard++) {
      Part part = parts[shard];
      if (part != null) {
        routed.put(shard, base.withRows(part.rows()));
      }
    }
    return routed.isEmpty() ? Map.of(0, base.withRows(List.of())) : routed;
  }

  public long origin(int shard, int row) {
    return Objects.requireNonNull(parts[shard]).origins().build().get(row);
  }

  /**
   * Returns what the shards returned for this batch: in the order of insertion, as clients expect.
   */
  public RowSource returned(Execution execution, Result result) {
    if (result.streams().size() < 2) {
      return ShardStep.rows(execution, result, RowOrder.NONE);
    }
    List<Integer> shards = shardOfEachRow.stream().distinct().sorted().toList();
    Iterator<Integer> order = shardOfEachRow.iterator();
    return execution.owning(
        () -> {
          while (order.hasNext()) {
            Rows stream = result.streams().get(shards.indexOf(order.next()));
            if (!stream.skipGap()) {
              return stream.next(Guest::expect);
            }
          }
          return null;
        },
        result::close);
  }

  private void add(Bytes row, @Nullable Object givenShardKey, long origin) {
    if (row.length() > Limits.ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "row is too big: size " + row.length() + ", maximum size " + Limits.ROW_BYTES);
    }
    Object shardKey =
        target.generatedShardKey == null ? givenShardKey : target.generatedShardKey.evaluate(row);
    place(row, shardKey, origin);
  }

  private void place(Bytes row, @Nullable Object shardKey, long origin) {

    int shard =
        Sharding.shardOf(target.shardKey.type(), shardKey, target.table.shardsUsed(parts.length));
    Part part = parts[shard];
    if (part == null) {
      part = new Part(new ArrayList<>(), ImmutableLongArray.builder());
      parts[shard] = part;
    }
    part.rows().add(row);
    part.origins().add(origin);
    shardOfEachRow.add(shard);
    bytes += row.length();
  }
}
