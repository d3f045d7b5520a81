package io.anabranch.model.expr;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * The values of indexes' expressions that were slow to compute, for the whole process. A shard's
 * loop needs a row's entries several times, also while it applies a commit, which nothing can
 * interrupt. So they are computed beside it first, and found here.
 *
 * <p>A value that is found counts the steps that it took, so no result depends on what is kept.
 */
public final class SlowValues {
  private static final long MOST_BYTES = 4 << 20;
  private static final int BYTES_BESIDE_A_VALUE = 256;

  /** A value is worth its room if it took so many steps, and so many more for each of its own. */
  private static final long LEAST_STEPS = 100_000;

  private static final long LEAST_STEPS_PER_STEP = 100;

  /**
   * One result.
   *
   * @param expression a hash of the expression
   * @param input a digest of the expression and of the fields that it read
   * @param taken the steps that count towards a limit, where {@code unbounded} has the others
   */
  public record Known(
      int expression, Bytes input, @Nullable Bytes value, long taken, long unbounded) {}

  private static final Cache<Bytes, Known> KNOWN =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_BYTES)
          .<Bytes, Known>weigher((_, known) ->
              BYTES_BESIDE_A_VALUE + (known.value() == null ? 0 : known.value().length()))
          .build();

  /** By hash, the expressions that have ever been slow. The rows of no other are digested. */
  private static final AtomicIntegerArray WAS_SLOW = new AtomicIntegerArray(1 << 12);

  private SlowValues() {}

  /** Takes a result, which may be another replica's. */
  public static void add(Known known) {
    KNOWN.put(known.input(), known);
    WAS_SLOW.set(Math.floorMod(known.expression(), WAS_SLOW.length()), 1);
  }

  /** Returns a node that looks here for an immutable expression's values, and adds slow ones. */
  static Node keeping(Expr expr, Layout layout, Node node) {
    int[] fields =
        Exprs.columns(expr).stream()
            .sorted(Comparator.comparingLong(ColumnId::value))
            .mapToInt(column -> RowCodec.fieldOf(layout, column))
            .toArray();
    Hasher definition = Hashing.sha256().newHasher();
    definition.putBytes(Wire.encode(Expr.class, expr).array());
    for (int field : fields) {
      definition.putBytes(Wire.encode(Type.class, layout.fields().get(field).type()).array());
    }
    return new Keeping(
        node,
        expr.type(),
        definition.hash().asBytes(),
        fields,
        Exprs.walk(expr).anyMatch(Expr.Bounded.class::isInstance));
  }

  private static final class Keeping implements Node {
    private final Node inner;
    private final Type type;
    private final byte[] definition;
    private final int hash;
    private final int[] fields;
    private final boolean countsParts;

    Keeping(Node inner, Type type, byte[] definition, int[] fields, boolean countsParts) {
      this.inner = inner;
      this.type = type;
      this.definition = definition;
      this.hash = Ints.fromByteArray(definition);
      this.fields = fields;
      this.countsParts = countsParts;
    }

    @Override
    public @Nullable Object value(Frame frame) {
      Steps steps = frame.steps();
      Known known =
          WAS_SLOW.get(Math.floorMod(hash, WAS_SLOW.length())) == 0
                  || (steps == null && countsParts)
              ? null
              : KNOWN.getIfPresent(input(frame));
      if (known == null) {
        return steps == null ? inner.value(frame) : computed(frame, steps);
      }
      if (steps != null) {
        steps.take(known.taken());
        steps.takeUnbounded(known.unbounded());
        steps.note(known);
      }
      return known.value() == null ? null : Values.decode(type, known.value());
    }

    private @Nullable Object computed(Frame frame, Steps steps) {
      long takenBefore = steps.taken();
      long effortBefore = steps.effort();
      Object value = inner.value(frame);
      long effort = steps.effort() - effortBefore;
      if (effort > LEAST_STEPS && effort > LEAST_STEPS_PER_STEP * Steps.of(value)) {
        Bytes stored = value == null ? null : Values.encode(type, value);
        if (stored == null || stored.length() <= RowLimits.ENTRY_BYTES) {
          long taken = steps.taken() - takenBefore;
          var known = new Known(hash, input(frame), stored, taken, effort - taken);
          add(known);
          steps.note(known);
        }
      }
      return value;
    }

    private Bytes input(Frame frame) {
      var read = new Buffer();
      read.put(definition);
      for (int field : fields) {
        frame.view().copyFields(field, field, read);
      }
      return Bytes.wrap(Hashing.sha256().hashBytes(read.array(), 0, read.length()).asBytes());
    }
  }
}
