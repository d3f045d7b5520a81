package io.anabranch.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes every pair of types, and the usual forms of USING, through the mappings that shards run for
 * a merge, a later write, an older branch's feed and a revert.
 */
class ConversionCycleTest {
  private static final ImmutableMap<String, String> SAMPLES =
      ImmutableMap.<String, String>builder()
          .put("boolean", "true")
          .put("smallint", "1")
          .put("integer", "1")
          .put("bigint", "1")
          .put("numeric", "1.50")
          .put("numeric(6,2)", "1.50")
          .put("real", "1.5")
          .put("double precision", "1.5")
          .put("text", "1")
          .put("varchar(40)", "1")
          .put("char(40)", "1")
          .put("bytea", "a")
          .put("uuid", "00000000-0000-0000-0000-000000000001")
          .put("inet", "10.0.0.1")
          .put("date", "2020-02-03")
          .put("time", "08:00:00")
          .put("timestamp", "2020-02-03 08:00:00")
          .put("timestamptz", "2020-02-03 08:00:00+00")
          .put("interval", "08:00:00")
          .put("json", "1")
          .put("jsonb", "1")
          .put("mood", "1")
          .buildOrThrow();

  private final AtomicLong ids = new AtomicLong();
  private final EditContext context =
      new EditContext(ids::incrementAndGet, Instant.parse("2027-01-09T12:00:00Z"), 1);

  static Stream<String> types() {
    return SAMPLES.keySet().stream().flatMap(type -> Stream.of(type, type + "[]"));
  }

  @ParameterizedTest
  @MethodSource("types")
  void everyConversionComesBackOrMakesAMisfit(String from) {
    String scalar = SAMPLES.get(from.replace("[]", ""));
    String sample = from.endsWith("[]") ? "{\"" + scalar + "\"}" : requireNonNull(scalar);
    int converted = 0;
    for (String to : types().toList()) {
      for (String using : List.of("", " USING v::" + to, " USING v::text::" + to)) {
        String edit = "ALTER TABLE t ALTER v TYPE " + to + using;
        Optional<SchemaChange> change =
            attempt(() -> change(from, edit)).filter(each -> !each.tables().isEmpty());
        if (change.isPresent()) {
          var cycle = new Cycle(change.get());
          Bytes old = cycle.oldRow(sample);
          Optional<Bytes> merged = attempt(() -> cycle.merge(old));
          if (merged.isPresent()) {
            assertComesBack(from + ": " + edit, cycle, old, merged.get());
            converted++;
          }
        }
      }
    }
    assertThat(converted).isGreaterThan(3);
  }

  private static void assertComesBack(String edit, Cycle cycle, Bytes old, Bytes merged) {
    assertThat(cycle.revert(merged)).as(edit).isEqualTo(old);
    Bytes shown = translate(cycle.visible.rows(), old);
    Object value = new RowCodec(cycle.visible.after().layout()).get(shown, 1);
    attempt(() -> cycle.revert(cycle.insert(value)))
        .ifPresent(
            back -> assertThat(translate(cycle.visible.rows(), back)).as(edit).isEqualTo(shown));
    cycle
        .visible
        .rows()
        .inverse(cycle.visible.before())
        .ifPresent(feed ->
            assertThat(attempt(() -> translate(feed.rows(), shown))).as(edit).contains(old));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time | text | 09:00:00 | 09:00:00
          time | text | now |
          time | interval | 24:00:00 | 24:00:00
          time | interval | 1 day |
          time | varchar(5) USING v::varchar(5) | 09:00 | 09:00:00
          time[] | text[] | {09:00:00} | {09:00:00}
          int | int USING extract(year FROM current_date)::int - v | 2020 | 7
          int | bigint USING v * extract(day FROM now())::int | 18 | 2
          int | bigint USING v * 100 | 250 |
          numeric(6,2)[] | numeric[] | {2.500000} | {2.50}
          char(3)[] | bpchar[] | {"b     "} | {"b  "}
          text | json USING v::json | {"a":  1} | {"a":  1}
          """)
  void aLaterValueIsWorkedOutBackwards(
      String from, String to, String written, @Nullable String old) {
    var cycle = new Cycle(change(from, "ALTER TABLE t ALTER v TYPE " + to));
    Bytes row =
        cycle.insert(TextFormat.parse(cycle.visible.after().column("v").type(), written, Zone.UTC));
    assertThat(attempt(() -> cycle.revert(row)))
        .isEqualTo(Optional.ofNullable(old).map(cycle::oldRow));
  }

  @Test
  void aWayBackThatWasLoggedWithoutItsDateMakesMisfits() {
    var cycle =
        new Cycle(
            change(
                "int", "ALTER TABLE t ALTER v TYPE int USING extract(year FROM now())::int - v"));
    var translator =
        new Translator(
            cycle
                .visible
                .rows()
                .map(value ->
                    Exprs.rewrite(
                        value,
                        node -> node instanceof Expr.Pinned pinned ? pinned.operand() : node)));
    assertThatThrownBy(() -> translator.translate(cycle.oldRow("5")))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("was not recorded");
  }

  @Test
  void aFaultInAnExpressionMakesAMisfit() {
    var cycle = new Cycle(change("uuid", "ALTER TABLE t ALTER v TYPE boolean USING v IS NULL"));
    RowMapping rows = cycle.visible.rows();
    // No such cast exists, and its code says so with a fault.
    Expr faulty = new Expr.Cast(Type.BOOLEAN, cycle.visible.before().column("v").reference(), true);
    var mapping = new RowMapping(rows.from(), rows.to(), List.of(rows.values().getFirst(), faulty));
    assertThatThrownBy(() -> translate(mapping, cycle.oldRow(requireNonNull(SAMPLES.get("uuid")))))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("cannot be computed");
  }

  @Test
  void aLongRecodingKeepsItsOldValues() {
    String cases =
        IntStream.range(0, 700)
            .mapToObj(n -> "WHEN " + n + " THEN " + (n + 1000))
            .collect(Collectors.joining(" "));
    var cycle = new Cycle(change("int", "UPDATE t SET v = CASE v " + cases + " ELSE v END"));
    assertThat(cycle.revert(cycle.merge(cycle.oldRow("5")))).isEqualTo(cycle.oldRow("5"));
  }

  private SchemaChange change(String type, String edit) {
    String create =
        "CREATE TYPE mood AS ENUM ('1'); CREATE TABLE t (id int PRIMARY KEY, v " + type + ")";
    Schema base = SchemaEditor.apply(Schema.EMPTY, create, context).change().applyTo(Schema.EMPTY);
    return SchemaEditor.apply(base, edit, context).change();
  }

  private static <T> Optional<T> attempt(Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (SqlException refused) {
      assertThat(refused).hasMessageNotContainingAny("cannot be computed", "was not recorded");
      return Optional.empty();
    }
  }

  private static Bytes translate(RowMapping mapping, Bytes row) {
    return new Translator(mapping).translate(row).row();
  }

  private final class Cycle {
    final TableChange.Altered visible;
    private final RowMapping there;
    private final RowMapping back;

    Cycle(SchemaChange change) {
      KeptMerge kept = KeptMerge.of(change, ids::incrementAndGet, Environment.DEFAULT, 1);
      visible = table(change);
      there = table(kept.change()).rows();
      back = table(kept.revert(Map.of(), false)).rows();
    }

    private static TableChange.Altered table(SchemaChange change) {
      return (TableChange.Altered) change.tables().getFirst();
    }

    Bytes oldRow(String text) {
      Object value = TextFormat.parse(visible.before().column("v").type(), text, Zone.UTC);
      return new RowCodec(there.from()).encode(List.of(1L, value));
    }

    Bytes merge(Bytes row) {
      return translate(there, row);
    }

    Bytes insert(@Nullable Object value) {
      List<@Nullable Object> values =
          new ArrayList<>(Collections.nCopies(there.values().size(), null));
      values.set(0, 1L);
      values.set(1, value);
      return new RowCodec(there.to()).encode(values);
    }

    /** A shard that only checks a column leaves its bytes. */
    Bytes revert(Bytes row) {
      Bytes old = translate(back, row);
      if (InPlace.sameBytes(back.values().get(1)).isPresent()) {
        List<Expr> stored =
            back.from().fields().stream().limit(2).<Expr>map(Layout.Field::reference).toList();
        assertThat(translate(new RowMapping(back.from(), back.to(), stored), row)).isEqualTo(old);
      }
      return old;
    }
  }
}
