package io.anabranch.model.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.RandomValues;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Holds the translator, which works on bytes, to decoding, converting and encoding each value. */
class TranslatorTest {
  private static final Expr.ColumnRef ID = new Expr.ColumnRef(Type.INTEGER, new ColumnId(0));
  private static final Expr.ColumnRef AMOUNT = new Expr.ColumnRef(Type.INTEGER, new ColumnId(1));
  private static final Layout SMALL = layoutOf(List.of(ID, AMOUNT));
  private static final RowCodec ROWS = new RowCodec(SMALL);

  @RepeatedTest(20)
  void agreesWithConvertingValueByValue(RepetitionInfo repetition) {
    RandomValues random = new RandomValues(repetition.getCurrentRepetition());
    for (int i = 0; i < 100; i++) {
      Layout from = random.layout();
      List<Integer> sources =
          IntStream.rangeClosed(0, random.below(10))
              .mapToObj(field ->
                  random.below(3) == 0
                      ? random.below(from.fields().size())
                      : field % from.fields().size())
              .toList();
      List<Expr> values =
          sources.stream().map(source -> converted(random, from.fields().get(source))).toList();
      RowMapping mapping = new RowMapping(from, layoutOf(values), values);
      Translator translator = new Translator(mapping);
      for (int j = 0; j < 10; j++) {
        List<Object> row = random.row(from);
        Bytes stored = new RowCodec(from).encode(row);
        Object actual = outcome(() -> translator.translate(stored));
        assertThat(actual).isEqualTo(outcome(() -> expected(mapping, sources, row)));
        if (actual instanceof Translator.Translated translated) {
          assertThat(
                  !Translator.keepsKey(mapping)
                      || translated.key().equals(new RowCodec(from).key(stored)))
              .isTrue();
          assertThat(!Translator.isIdentity(mapping) || translated.row().equals(stored)).isTrue();
        }
      }
    }
  }

  @Test
  void aRowCannotGrowWithoutBound() {
    Expr wide = Typing.function("repeat", List.of(Exprs.constant(Type.TEXT, "x"), AMOUNT));
    List<Expr> values = List.of(ID, wide, wide, wide, wide);
    var translator = new Translator(new RowMapping(SMALL, layoutOf(values), values));

    assertThat(translator.translate(ROWS.encode(List.of(1L, 8_000_000L))).row().length())
        .isGreaterThan(32_000_000);
    assertThatThrownBy(() -> translator.translate(ROWS.encode(List.of(1L, 8_400_000L))))
        .hasMessageContaining("row is too big");
  }

  private static Expr converted(RandomValues random, Layout.Field field) {
    Expr column = new Expr.ColumnRef(field.type(), field.id());
    Type type =
        random.oneOf(
            RandomValues.TYPES.stream().filter(to -> Typing.canAssign(field.type(), to)).toList());
    return random.below(2) == 0
        ? column
        : Exprs.pin(Typing.assign(column, type, "c"), Environment.DEFAULT, 0, List.of());
  }

  private static Translator.Translated expected(
      RowMapping mapping, List<Integer> sources, List<Object> row) {
    List<Object> values = new ArrayList<>();
    for (int source : sources) {
      Type to = mapping.to().fields().get(values.size()).type();
      values.add(
          row.get(source) == null
              ? null
              : Casts.convert(
                  mapping.from().fields().get(source).type(),
                  to,
                  row.get(source),
                  false,
                  Zone.UTC));
    }
    if (values.getFirst() == null) {
      throw new SqlException(SqlState.NOT_NULL_VIOLATION, "no key");
    }
    RowCodec codec = new RowCodec(mapping.to());
    return new Translator.Translated(
        codec.keyCodec().encode(values.subList(0, 1)), codec.encode(values));
  }

  private static Object outcome(Supplier<Object> work) {
    try {
      return work.get();
    } catch (SqlException e) {
      return e.state();
    }
  }

  @Test
  void wideningKeepsEveryByte() {
    assertThat(
            Translator.isIdentity(
                mapping(Typing.cast(ID, Type.BIGINT), Typing.cast(AMOUNT, Type.BIGINT))))
        .isTrue();
    assertThat(Translator.keepsKey(mapping(Typing.cast(ID, Type.SMALLINT), AMOUNT))).isFalse();
  }

  @Test
  void aRandomDefaultDependsOnlyOnItsSeedAndTheKey() {
    Expr uuid =
        Exprs.pin(
            Typing.function("gen_random_uuid", List.of()), Environment.DEFAULT, 7, List.of(ID));
    Expr afterWidening = Exprs.substitute(uuid, Map.of(ID.column(), Typing.cast(ID, Type.BIGINT)));
    Object first = Evaluator.compile(uuid, SMALL).evaluate(ROWS.encode(List.of(1L, 10L)));
    assertThat(Evaluator.compile(afterWidening, SMALL).evaluate(ROWS.encode(List.of(1L, 99L))))
        .isEqualTo(first);
    assertThat(Evaluator.compile(uuid, SMALL).evaluate(ROWS.encode(List.of(2L, 10L))))
        .isNotEqualTo(first);
    assertThat(Wire.decode(Expr.class, Wire.encode(Expr.class, uuid))).isEqualTo(uuid);
  }

  @Test
  void refusesAMappingThatReplicasWouldComputeDifferently() {
    var translator = new Translator(mapping(ID, Typing.function("now", List.of())));
    assertThatThrownBy(() -> translator.translate(ROWS.encode(List.of(1L, 1L))))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("was not recorded");
  }

  @Test
  void theStandardChangeAllocatesNothingForARow() {
    Expr wide = Typing.cast(AMOUNT, Type.BIGINT);
    Translator translator =
        new Translator(mapping(ID, wide, Typing.operator("/", List.of(wide, Exprs.number("5")))));
    byte[] row = ROWS.encode(List.of(70_000L, 1_000_000L)).array();
    Buffer out = new Buffer();
    Buffer key = new Buffer();
    var thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    int rows = 100_000;
    long before = thread.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < rows; i++) {
      translator.translate(row, 0, row.length, out);
      translator.key(key);
    }
    assertThat((thread.getCurrentThreadAllocatedBytes() - before) / rows).isZero();
  }

  private static RowMapping mapping(Expr... values) {
    return new RowMapping(SMALL, layoutOf(List.of(values)), List.of(values));
  }

  private static Layout layoutOf(List<Expr> values) {
    return new Layout(
        IntStream.range(0, values.size())
            .mapToObj(id -> new Layout.Field(new ColumnId(id), values.get(id).type()))
            .toList(),
        List.of(new ColumnId(0)));
  }
}
