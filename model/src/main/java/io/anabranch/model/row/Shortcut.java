package io.anabranch.model.row;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.anabranch.base.Words;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import java.util.List;

/**
 * Generated code that makes one entry of each ordinary row, for work on millions. It copies fields
 * of any type and computes integers. It decides no error and no special case: it refuses the row,
 * which is then for the translator, the entry encoder or the evaluator. It is immutable.
 */
public abstract class Shortcut {
  /** Results of {@link #make}. */
  public static final long REFUSED = -1;

  public static final long NO_ENTRY = -2;

  /** No field of a shorter row has a header of over two bytes. */
  static final int LONG_ROW_BYTES = 16_000;

  /** It refuses every row. */
  public static final Shortcut NONE =
      new Shortcut(0, 0) {
        @Override
        long write(byte[] in, int key, int row, int end, byte[] out, int at) {
          return REFUSED;
        }
      };

  /** Each task of a build would otherwise wait for the compiler again. */
  private static final LoadingCache<Plan, Shortcut> GENERATED =
      CacheBuilder.newBuilder()
          .maximumSize(256)
          .softValues()
          .build(CacheLoader.from(plan -> ShortcutWriter.generate(plan.layout(), plan.steps())));

  private record Plan(Layout layout, List<Step> steps) {}

  /** What to do next with a row. The entry's key ends at the one {@link EndKey}. */
  public sealed interface Step {}

  /** Makes no entry unless a condition holds. */
  public record Where(Expr condition) implements Step {}

  /** Refuses the row. */
  public record Refuse() implements Step {}

  /** Writes a value as a part of a key. */
  public record Part(Index.Part part, boolean takesNull) implements Step {}

  /** Writes the row's own key. */
  public record RowKey() implements Step {}

  /** Ends the key, and refuses one that is too long. */
  public record EndKey(int mostBytes) implements Step {}

  /** Writes the length of the row's own key, in four bytes. */
  public record RowKeyLength() implements Step {}

  /** Writes a stored row. */
  public record Row(List<Expr> values) implements Step {}

  private final int copies;
  private final int fixedBytes;

  Shortcut(int copies, int fixedBytes) {
    this.copies = copies;
    this.fixedBytes = fixedBytes;
  }

  /** Returns {@link #NONE} if a step needs more than it can do. */
  public static Shortcut of(Layout layout, List<Step> steps) {
    return GENERATED.getUnchecked(new Plan(layout, List.copyOf(steps)));
  }

  /** Returns the room that it needs for a key and a row of so many bytes together. */
  public final int room(int bytes) {
    return Math.min(bytes, LONG_ROW_BYTES) * copies + fixedBytes + Words.SLACK_BYTES;
  }

  /**
   * Writes the entry of a row, which follows its key, and after which the array has {@link
   * Words#SLACK_BYTES} more.
   *
   * @return where the entry's key ends, in the upper half, and where its value ends, in the lower
   */
  public final long make(byte[] in, int key, int row, int end, byte[] out, int at) {
    try {
      return end - key < LONG_ROW_BYTES && in[row] == RowFormat.VERSION
          ? write(in, key, row, end, out, at)
          : REFUSED;
    } catch (ArithmeticException | IndexOutOfBoundsException _) {
      // The value is out of range, or the row is damaged.
      return REFUSED;
    }
  }

  abstract long write(byte[] in, int key, int row, int end, byte[] out, int at);
}
