package io.anabranch.model.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.Words;
import io.anabranch.model.RandomValues;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Shortcut;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Holds generated code to the plain evaluation of the same change: it gives the same bytes, or
 * refuses the row.
 */
class ShortcutsTest {
  private static final int CHANGES = 150;
  private static final int ROWS = 30;
  private static final List<Type> INTEGERS = List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT);
  private static final List<String> OPERATORS = List.of("+", "-", "*", "/", "%", "&", "|", "#");
  private static final Object NO_ENTRY = "no entry";

  private record Entry(Bytes key, Bytes value) {}

  private final RandomValues random;
  private Layout layout;
  private int taken;

  ShortcutsTest(RepetitionInfo repetition) {
    random = new RandomValues(repetition.getCurrentRepetition());
  }

  @RepeatedTest(10)
  void makesTheTranslatorsRows() {
    forEachLayout(() -> {
      List<Expr> values = new ArrayList<>(RowMapping.identity(layout).values());
      for (int edits = random.below(4); edits > 0; edits--) {
        values.add(random.below(values.size() + 1), value());
        if (random.below(2) == 0) {
          values.remove(random.below(values.size()));
        }
      }
      Layout to = layoutOf(values.stream().map(Expr::type).toList());
      var mapping = new RowMapping(layout, to, values);
      var translator = new Translator(mapping);
      compare(
          Shortcuts.rows(mapping),
          (key, row) -> {
            Translator.Translated made = translator.translate(row);
            return Translator.keepsKey(mapping)
                ? new Entry(key, made.row())
                : new Entry(join(made.key(), key), join(lengthOf(key), made.row()));
          });
    });
  }

  @RepeatedTest(10)
  void makesTheEncodersEntries() {
    forEachLayout(() -> {
      Integer most = random.below(4) == 0 ? 10 + random.below(40) : null;
      List<Index.Part> parts =
          some(() ->
              new Index.Part(value(), random.below(3) == 0, random.below(2) == 0, most, null));
      Expr predicate = random.below(4) == 0 ? condition(2) : null;
      boolean unique = random.below(3) == 0;
      var encoder = new EntryEncoder(layout, parts, predicate);
      compare(
          Shortcuts.entries(layout, parts, predicate, unique),
          (key, row) -> {
            EntryEncoder.Entry entry = encoder.encode(key, row);
            if (entry == null) {
              return NO_ENTRY;
            }
            return unique && entry.hasNull() ? "exempt" : new Entry(entry.bytes(), lengthOf(key));
          });
    });
  }

  @RepeatedTest(10)
  void passesOnlyRowsThatMeetARule() {
    forEachLayout(() -> {
      Expr condition = random.below(3) == 0 ? Fallibility.evaluates(value()) : condition(2);
      var evaluator = Evaluator.ofStored(condition, layout);
      compare(
          Shortcuts.rule(layout, condition),
          (_, row) -> Boolean.FALSE.equals(evaluator.evaluate(row)) ? "false" : NO_ENTRY);
    });
  }

  private void forEachLayout(Runnable check) {
    for (int i = 0; i < CHANGES; i++) {
      List<Type> types = new ArrayList<>(List.of(Type.BIGINT));
      for (int more = random.below(12); more > 0; more--) {
        types.add(random.oneOf(random.below(3) == 0 ? INTEGERS : RandomValues.TYPES));
      }
      layout = layoutOf(types);
      check.run();
    }
    assertThat(taken).as("rows that were not refused").isGreaterThan(CHANGES * ROWS / 8);
  }

  private void compare(Shortcut shortcut, BiFunction<Bytes, Bytes, Object> plain) {
    var codec = new RowCodec(layout);
    for (int i = 0; i < ROWS; i++) {
      Bytes whole = codec.encode(row());
      Bytes key = codec.key(whole);
      Bytes row = i == 0 ? cutShort(whole) : whole;
      Object made = make(shortcut, key, row);
      if (made != null) {
        taken++;
        assertThat(made).as("%s of %s", row, layout).isEqualTo(outcome(plain, key, row));
      }
    }
  }

  private Bytes cutShort(Bytes row) {
    return Bytes.wrap(Arrays.copyOf(row.array(), random.below(row.length())));
  }

  private static Object outcome(BiFunction<Bytes, Bytes, Object> plain, Bytes key, Bytes row) {
    try {
      return plain.apply(key, row);
    } catch (SqlException e) {
      return e;
    }
  }

  /** Returns null for a refusal. The arrays are as small as they may be, and full of noise. */
  private Object make(Shortcut shortcut, Bytes key, Bytes row) {
    int from = random.below(9);
    int length = key.length() + row.length();
    byte[] in = noise(from + length + Words.SLACK_BYTES);
    System.arraycopy(join(key, row).array(), 0, in, from, length);
    int at = random.below(9);
    byte[] out = noise(at + shortcut.room(length));
    byte[] before = Arrays.copyOf(out, at);
    long made = shortcut.make(in, from, from + key.length(), from + length, out, at);
    assertThat(Arrays.copyOf(out, at)).isEqualTo(before);
    if (made < 0) {
      return made == Shortcut.NO_ENTRY ? NO_ENTRY : null;
    }
    int split = (int) (made >> Integer.SIZE);
    assertThat((int) made + Words.SLACK_BYTES).isLessThanOrEqualTo(out.length);
    return new Entry(
        Bytes.wrap(Arrays.copyOfRange(out, at, split)),
        Bytes.wrap(Arrays.copyOfRange(out, split, (int) made)));
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) random.oneOf(List.of(0, 1, 32, 0x7f, 0x80, 0xff)).intValue());
    return bytes;
  }

  private List<Object> row() {
    List<Object> row = new ArrayList<>(random.row(layout));
    for (int field = 0; field < row.size(); field++) {
      Type type = layout.fields().get(field).type();
      if (INTEGERS.contains(type) && random.below(2) == 0) {
        row.set(field, random.below(600) - 300L);
      } else if (type.equals(Type.TEXT) && random.below(3) == 0) {
        row.set(field, "x".repeat(random.oneOf(List.of(5, 120, 15_900)) + random.below(30)));
      }
    }
    return row;
  }

  private Expr value() {
    Type type = random.oneOf(RandomValues.TYPES);
    return switch (random.below(6)) {
      case 0 -> Exprs.constant(type, random.valueOrNull(type));
      case 1, 2 -> integer(2);
      default -> random.oneOf(RowMapping.identity(layout).values());
    };
  }

  private Expr integer(int depth) {
    return switch (random.below(depth == 0 ? 3 : 7)) {
      case 0 -> Exprs.constant(random.oneOf(INTEGERS), random.below(12) - 3L);
      case 1, 2 ->
          random.oneOf(
              RowMapping.identity(layout).values().stream()
                  .filter(column -> INTEGERS.contains(column.type()))
                  .toList());
      case 3 -> Typing.cast(integer(depth - 1), random.oneOf(INTEGERS));
      case 4 -> new Expr.ExactCast(random.oneOf(INTEGERS), integer(depth - 1), null);
      default ->
          Typing.operator(random.oneOf(OPERATORS), List.of(integer(depth - 1), integer(depth - 1)));
    };
  }

  private Expr condition(int depth) {
    return switch (random.below(depth == 0 ? 3 : 6)) {
      case 0 -> new Expr.IsNull(value());
      case 1, 2 ->
          Typing.compare(random.oneOf(List.of(Expr.Comparison.values())), integer(1), integer(1));
      case 3 -> new Expr.Not(condition(depth - 1));
      case 4 -> new Expr.And(some(() -> condition(depth - 1)));
      default -> new Expr.Or(some(() -> condition(depth - 1)));
    };
  }

  private <T> List<T> some(Supplier<T> one) {
    return Stream.generate(one).limit(1 + random.below(3)).toList();
  }

  private static Bytes lengthOf(Bytes key) {
    var length = new Buffer();
    length.putLong(key.length(), Integer.BYTES);
    return length.toBytes();
  }

  private static Bytes join(Bytes first, Bytes second) {
    return Bytes.wrap(com.google.common.primitives.Bytes.concat(first.array(), second.array()));
  }

  private static Layout layoutOf(List<Type> types) {
    return new Layout(
        IntStream.range(0, types.size())
            .mapToObj(id -> new Layout.Field(new ColumnId(id), types.get(id)))
            .toList(),
        List.of(new ColumnId(0)));
  }
}
