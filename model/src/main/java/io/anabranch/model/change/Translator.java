package io.anabranch.model.change;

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

  /** Writes the next field or fields of the new row. */
  private sealed interface Step {}

  private record Copy(int first, int last) implements Step {}

  private record Literal(Bytes field) implements Step {}

  private record ComputeLong(Evaluator value) implements Step {}

  private record Compute(Type type, Evaluator value) implements Step {}

  private final Step[] steps;
  private final Frame frame;
  private final RowCodec target;
  private final RowView targetView;
  private final Buffer scratch = new Buffer();
  private Buffer lastRow = scratch;

  public Translator(RowMapping mapping) {
    List<Step> plan = new ArrayList<>();
    for (Expr value : mapping.values()) {
      Step step = compile(Unpinned.settle(value), mapping.from());
      if (step instanceof Copy next
          && !plan.isEmpty()
          && plan.getLast() instanceof Copy run
          && run.last() + 1 == next.first()) {
        plan.set(plan.size() - 1, new Copy(run.first(), next.last()));
      } else {
        plan.add(step);
      }
    }
    steps = plan.toArray(Step[]::new);
    frame = new Frame(mapping.from());
    target = new RowCodec(mapping.to());
    targetView = new RowView(mapping.to());
  }

  /** Counts the work of its expressions. */
  public Translator counting(Steps counter) {
    frame.counting(counter);
    return this;
  }

  private static Step compile(Expr value, Layout from) {
    Optional<ColumnId> column = Exprs.storedColumn(value);
    if (column.isPresent()) {
      int field = RowCodec.fieldOf(from, column.get());
      return new Copy(field, field);
    }
    if (value instanceof Expr.Constant constant) {
      Buffer field = new Buffer();
      RowFormat.put(constant.type(), Exprs.value(constant), field);
      return new Literal(field.toBytes());
    }
    Evaluator evaluator = Evaluator.ofStored(value, from);
    return value.type().isLong()
        ? new ComputeLong(evaluator)
        : new Compute(value.type(), evaluator);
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
    RowView source = frame.row(row, from, length).view();
    RowFormat.begin(out);
    long most = (long) length + RowLimits.COMPUTED_BYTES;
    for (Step step : steps) {
      if (step instanceof Copy copy) {
        source.copyFields(copy.first(), copy.last(), out);
      } else if (step instanceof ComputeLong compute) {
        long value = compute.value().evaluateLong(frame);
        if (frame.wasNull()) {
          RowFormat.putNull(out);
        } else {
          RowFormat.putLong(value, out);
        }
      } else if (step instanceof Literal literal) {
        out.put(literal.field().array());
      } else if (step instanceof Compute compute) {
        RowFormat.put(compute.type(), compute.value().evaluate(frame), out);
      }
      RowLimits.require(out.length(), most);
    }
    lastRow = out;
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
