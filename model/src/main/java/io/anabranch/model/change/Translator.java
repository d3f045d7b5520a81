package io.anabranch.model.change;

import org.jspecify.annotations.Nullable;
import java.util.function.ToLongFunction;
import java.util.function.Function;
import io.anabranch.model.row.RowStep;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.row.RowView;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Turns stored rows of one layout into another, or says why a row does not fit. It is a pure
 * function of the row, compiled once, and for one thread.
 *
 * <p>Fields whose bytes stay are copied in runs, constants are encoded once, and integer
 * expressions are computed unboxed, so the usual changes allocate nothing for a row.
 */
public final class Translator {
  /** A row in the new layout, and its key there. */
  public record Translated(Bytes key, Bytes row) {}

  private final RowStep steps;
  private final Frame frame;
  private final RowCodec target;
  private final RowView targetView;
  private final Buffer scratch = new Buffer();
  private Buffer lastRow = scratch;

  public Translator(RowMapping mapping) {
    this(mapping, RowStep.Joining.LOOPED);
  }

  public Translator(RowMapping mapping, RowStep.Joining joining) {
    steps = joining.join(mapping, plan(mapping));
    frame = new Frame(mapping.from());
    target = new RowCodec(mapping.to());
    targetView = new RowView(mapping.to());
  }

  /** Counts the work of its expressions. */
  public Translator counting(Steps counter) {
    frame.counting(counter);
    return this;
  }

  private static List<RowStep> plan(RowMapping mapping) {
    List<Expr> values = mapping.values().stream().map(Unpinned::settle).toList();
    int[] fields =
        values.stream().mapToInt(value -> RowCodec.storedField(mapping.from(), value)).toArray();
    List<RowStep> plan = new ArrayList<>();
    for (int first = 0, last; first < fields.length; first = last + 1) {
      last = first;
      while (fields[last] >= 0 && last + 1 < fields.length && fields[last + 1] == fields[last] + 1) {
        last++;
      }
      plan.add(
          fields[first] >= 0
              ? copy(fields[first], fields[last])
              : compute(values.get(first), mapping.from()));
    }
    return plan;
  }

  private static RowStep copy(int first, int last) {
    return (frame, out, start) -> {
      frame.view().copyFields(first, last, out);
      requireRoom(frame, out, start);
    };
  }

  private static RowStep compute(Expr value, Layout from) {
    Type type = value.type();
    if (value instanceof Expr.Constant constant) {
      Buffer field = new Buffer();
      RowFormat.put(type, Exprs.value(constant), field);
      return (frame, out, start) -> {
        out.put(field.array(), 0, field.length());
        requireRoom(frame, out, start);
      };
    }
    Evaluator evaluator = Evaluator.ofStored(value, from);
    if (type.isLong()) {
      ToLongFunction<Frame> unboxed = evaluator.asLongFunction();
      return (frame, out, start) -> {
        long number = unboxed.applyAsLong(frame);
        if (frame.wasNull()) {
          RowFormat.putNull(out);
        } else {
          RowFormat.putLong(number, out);
        }
        requireRoom(frame, out, start);
      };
    }
    Function<Frame, @Nullable Object> boxed = evaluator.asFunction();
    return (frame, out, start) -> {
      RowFormat.put(type, boxed.apply(frame), out);
      requireRoom(frame, out, start);
    };
  }

  private static void requireRoom(Frame frame, Buffer out, int start) {
    if (out.length() - start > RowLimits.COMPUTED_BYTES) {
      RowLimits.require(
          out.length() - start, (long) frame.view().length() + RowLimits.COMPUTED_BYTES);
    }
  }

  /** Returns whether every row keeps its key's bytes, and so its place in the order. */
  public static boolean keepsKey(RowMapping mapping) {
    return mapping.to().key().stream()
        .map(column ->
            Exprs.storedColumn(mapping.values().get(RowCodec.fieldOf(mapping.to(), column))))
        .toList()
        .equals(mapping.from().key().stream().map(Optional::of).toList());
  }

  /** Returns whether every row keeps all its bytes, as when an integer or a varchar is widened. */
  public static boolean isIdentity(RowMapping mapping) {
    return keepsKey(mapping)
        && mapping.values().stream()
            .map(Exprs::storedColumn)
            .toList()
            .equals(
                mapping.from().fields().stream().map(field -> Optional.of(field.id())).toList());
  }

  /**
   * Returns a row in the new layout.
   *
   * @throws SqlException if a value cannot be converted, or the new key has a NULL
   */
  public Translated translate(Bytes row) {
    translate(row.array(), 0, row.length(), scratch);
    Buffer key = new Buffer();
    key(key);
    return new Translated(key.toBytes(), scratch.toBytes());
  }

  /**
   * Replaces the buffer's content with a row in the new layout.
   *
   * @throws SqlException if a value cannot be converted, or the row grows by too much
   */
  public void translate(byte[] row, int from, int length, Buffer out) {
    append(row, from, length, out.clear());
    lastRow = out;
  }

  /** Does the same after what the buffer holds. A failure leaves part of a row there. */
  public void append(byte[] row, int from, int length, Buffer out) {
    int start = out.length();
    frame.row(row, from, length);
    RowFormat.beginNext(out);
    steps.append(frame, out, start);
  }

  /**
   * Replaces the buffer's content with the key of the row that was translated last, which must
   * still be in its buffer.
   *
   * @throws SqlException if the key has a NULL
   */
  public void key(Buffer out) {
    target.key(targetView.wrap(lastRow.array(), 0, lastRow.length()), out);
    if (target.layout().keyTakesNull() == null && target.keyCodec().hasNull(out.array(), 0)) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION, "null value in a column of the primary key");
    }
  }
}
