package io.anabranch.model.expr;

import com.google.common.io.ByteStreams;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.Numerics;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accumulators of the aggregate functions. */
final class Accumulators {
  private Accumulators() {}

  static Accumulator of(Aggregate aggregate) {
    Type input = aggregate.argument() == null ? Type.BIGINT : aggregate.argument().type();
    if (aggregate.distinct()) {
      return new Distinct(
          input,
          new Aggregate(
              aggregate.function(),
              aggregate.argument(),
              false,
              aggregate.type(),
              aggregate.separator()));
    }
    return switch (aggregate.function()) {
      case STRING_AGG -> new Joined(aggregate.separator());
      case COUNT -> new Count();
      case SUM, AVG -> new Sum(input, aggregate);
      case MIN, BOOL_AND -> new Extreme(input, -1);
      case MAX, BOOL_OR -> new Extreme(input, 1);
    };
  }

  /** Returns the codec of a state, which is stored as a row of the given types. */
  private static RowCodec stateCodec(Type... types) {
    return new RowCodec(
        new Layout(
            IntStream.range(0, types.length)
                .mapToObj(i -> new Layout.Field(new ColumnId(i), types[i]))
                .toList(),
            List.of()));
  }

  private static final class Count implements Accumulator {
    private long count;

    @Override
    public void add(@Nullable Object value) {
      count += value == null ? 0 : 1;
    }

    @Override
    public Bytes state() {
      return Bytes.wrap(Longs.toByteArray(count));
    }

    @Override
    public void merge(Bytes state) {
      count += Longs.fromByteArray(state.array());
    }

    @Override
    public Object result() {
      return count;
    }
  }

  private static final class Extreme implements Accumulator {
    private final Type type;
    private final int direction;
    private @Nullable Object best;

    Extreme(Type type, int direction) {
      this.type = type;
      this.direction = direction;
    }

    @Override
    public void add(@Nullable Object value) {
      if (value != null
          && (best == null || Integer.signum(Values.compare(type, value, best)) != -direction)) {
        best = value;
      }
    }

    @Override
    public Bytes state() {
      return stateCodec(type).encode(Collections.singletonList(best));
    }

    @Override
    public void merge(Bytes state) {
      add(stateCodec(type).get(state, 0));
    }

    @Override
    public @Nullable Object result() {
      return best;
    }
  }

  private static final class Joined implements Accumulator {
    private final StringJoiner joined;
    private boolean empty = true;

    Joined(String separator) {
      joined = new StringJoiner(separator);
    }

    @Override
    public void add(@Nullable Object value) {
      if (value != null) {
        TextFunctions.checkLength(joined.add((String) value).length());
        empty = false;
      }
    }

    @Override
    public Bytes state() {
      return stateCodec(Type.TEXT).encode(Collections.singletonList(result()));
    }

    @Override
    public void merge(Bytes state) {
      add(stateCodec(Type.TEXT).get(state, 0));
    }

    @Override
    public @Nullable Object result() {
      return empty ? null : joined.toString();
    }
  }

  private static final class Sum implements Accumulator {
    private final Aggregate aggregate;
    private final Type totalType;
    private long count;
    private Object total;

    /** Integers gather here, and move to the total only when they would overflow. */
    private long pending;

    Sum(Type input, Aggregate aggregate) {
      this.aggregate = aggregate;
      totalType = input.isInteger() ? Type.NUMERIC : aggregate.type();
      // Only a negative zero leaves every floating-point number as it is, itself included.
      boolean negative =
          aggregate.function() == Aggregate.Function.SUM && totalType.kind() != Kind.INTERVAL;
      total = TextFormat.parse(totalType, negative ? "-0" : "0", Zone.UTC);
    }

    @Override
    public void add(@Nullable Object value) {
      if (value == null) {
        return;
      }
      count++;
      if (value instanceof Long number) {
        if (!DateTimes.isFinite(LongMath.saturatedAdd(pending, number))) {
          settle();
        }
        pending += number;
      } else {
        addToTotal(value);
      }
    }

    private void addToTotal(Object value) {
      total =
          switch (totalType.kind()) {
            case NUMERIC -> Numerics.checked(((BigDecimal) total).add((BigDecimal) value));
            case INTERVAL -> ((Interval) total).plus((Interval) value);
            default ->
                NumberFunctions.addFloating(
                    totalType.kind(),
                    ((Number) total).doubleValue(),
                    ((Number) value).doubleValue());
          };
    }

    private Object settle() {
      if (pending != 0) {
        addToTotal(BigDecimal.valueOf(pending));
        pending = 0;
      }
      return total;
    }

    @Override
    public Bytes state() {
      return stateCodec(Type.BIGINT, totalType).encode(List.of(count, settle()));
    }

    @Override
    public void merge(Bytes state) {
      List<@Nullable Object> other = stateCodec(Type.BIGINT, totalType).decode(state);
      count += (Long) Objects.requireNonNull(other.get(0));
      addToTotal(Objects.requireNonNull(other.get(1)));
    }

    @Override
    public @Nullable Object result() {
      if (count == 0) {
        return null;
      }
      if (aggregate.function() == Aggregate.Function.SUM) {
        return Casts.convert(totalType, aggregate.type(), settle(), false, Zone.UTC);
      }
      if (totalType.kind() == Kind.NUMERIC) {
        return Numerics.divide((BigDecimal) settle(), BigDecimal.valueOf(count));
      }
      return total instanceof Interval interval
          ? interval.dividedBy((double) count)
          : (Object) ((Double) total / count);
    }
  }

  /** Holds each different value, since another shard may have seen it too. */
  private static final class Distinct implements Accumulator {
    private static final int MAX_BYTES = 64 << 20;
    private static final int BYTES_PER_ENTRY = 64;

    private final Type type;
    private final Aggregate inner;
    private final TreeSet<Object> values;
    private long bytes;

    Distinct(Type type, Aggregate inner) {
      this.type = type;
      this.inner = inner;
      values = new TreeSet<>((left, right) -> Values.compare(type, left, right));
    }

    @Override
    public void add(@Nullable Object value) {
      if (value != null && values.add(value)) {
        bytes += BYTES_PER_ENTRY + Values.encode(type, value).length();
        if (bytes > MAX_BYTES) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the values of a DISTINCT aggregate exceed " + (MAX_BYTES >> 20) + " MB");
        }
      }
    }

    @Override
    public Bytes state() {
      var out = ByteStreams.newDataOutput();
      for (Object value : values) {
        Bytes stored = Values.encode(type, value);
        out.writeInt(stored.length());
        out.write(stored.array());
      }
      return Bytes.wrap(out.toByteArray());
    }

    @Override
    public void merge(Bytes state) {
      for (ByteBuffer in = ByteBuffer.wrap(state.array()); in.hasRemaining(); ) {
        byte[] stored = new byte[in.getInt()];
        in.get(stored);
        add(Values.decode(type, Bytes.wrap(stored)));
      }
    }

    @Override
    public @Nullable Object result() {
      return result(() -> {});
    }

    @Override
    public @Nullable Object result(Runnable check) {
      Accumulator accumulator = inner.newAccumulator();
      for (Object value : values) {
        check.run();
        accumulator.add(value);
      }
      return accumulator.result();
    }
  }
}
