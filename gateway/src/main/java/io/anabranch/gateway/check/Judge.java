package io.anabranch.gateway.check;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.check.Trial.Written;
import io.anabranch.gateway.statements.SchemaConstants;
import io.anabranch.gateway.statements.Shape;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.View;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.control.TrafficRequests.Harm;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.parse.Template;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Statement;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares a statement's plans before and after one change. */
final class Judge {
  /** The errors of a statement that an earlier change has ended, and this one cannot harm. */
  private static final Set<SqlState> OUTDATED =
      Set.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN, SqlState.UNDEFINED_OBJECT);

  private final Schema before;
  private final Schema after;
  private final int shardCount;
  private final Fills fills;
  private final boolean recodes;

  /** A statement that has none of these names is planned as before. */
  private final Set<String> names = new HashSet<>();

  Judge(Schema before, SchemaChange change, boolean reverts, int shardCount) {
    this.before = before;
    this.after = change.applyTo(before);
    this.shardCount = shardCount;
    this.recodes = change.tables().stream().anyMatch(Judge::recodes);
    this.fills = new Fills(reverts ? SchemaChange.NONE : change);
    for (TableChange table : change.tables()) {
      before.findTable(table.id()).ifPresent(old -> names.add(old.name()));
      before.findTable(table.id()).map(old -> old.overlapping().oldName()).ifPresent(names::add);
    }
    change
        .types()
        .forEach(type -> before.findType(type.id()).ifPresent(old -> names.add(old.name())));
    change
        .definitions()
        .forEach(each -> before.findDefinition(each.id()).ifPresent(old -> names.add(old.name())));
    before.all(View.class).forEach(view -> names.add(view.name()));
  }

  Verdict of(Shape shape) {
    Template template = shape.template();
    try {
      Optional<String> lost = lostRelation(template);
      if (lost.isPresent()) {
        return Verdict.breaks(lost.get());
      }
      if (!template.isWhole()) {
        return Verdict.UNKNOWN;
      }
      if (!template.hasAnyName(names)) {
        return Verdict.UNHARMED;
      }
      Statement statement = Parser.parse(template.plannable()).getFirst().statement();
      return compare(statement, shape, Trial.of(statement, shape.types(), before, shardCount));
    } catch (SqlException e) {
      return OUTDATED.contains(e.state()) ? Verdict.UNHARMED : Verdict.UNKNOWN;
    } catch (StackOverflowError _) {
      return Verdict.UNKNOWN;
    }
  }

  private Verdict compare(Statement statement, Shape shape, Trial old) {
    Trial next;
    try {
      next = Trial.of(statement, shape.types(), after, shardCount);
    } catch (SqlException e) {
      return e.state() == SqlState.QUERY_CANCELED
          ? Verdict.UNKNOWN
          : Verdict.breaks(String.valueOf(e.getMessage()));
    }
    Optional<String> failure =
        ofWrites(old, next, (was, is) -> misplaced(was, is, statement instanceof Copy))
            .or(() -> ofWrites(old, next, (was, is) -> newNulls(was, is, Written::omitted)))
            .or(() -> otherMatches(old, next));
    if (failure.isPresent()) {
      return Verdict.breaks(failure.get());
    }
    Optional<String> stale = next.writes().stream().flatMap(fills::missedBy).findFirst();
    Optional<String> ofString = unreadableStrings(shape.template(), old, next).findFirst();
    Optional<String> ofValue =
        ofString.or(() -> ofWrites(old, next, (was, is) -> newNulls(was, is, Written::nulls)));
    if (ofValue.isPresent()) {
      // Such a value makes or mends a misfit, and those hold the merge for as long as there are
      // any.
      return new Verdict(
          true,
          Map.of(Harm.BREAKS, ofValue.get()),
          stale.isPresent() || (recodes && ofString.isPresent()));
    }
    Map<Harm, String> harms = new EnumMap<>(Harm.class);
    stale.ifPresent(reason -> harms.put(Harm.STALE, reason));
    otherColumns(old.columns(), next.columns())
        .ifPresent(reason -> harms.put(Harm.CHANGES, reason));
    Slowdown.between(old.paths(), next.paths()).ifPresent(reason -> harms.put(Harm.SLOWER, reason));
    return harms.isEmpty() ? Verdict.UNHARMED : new Verdict(true, harms, stale.isPresent());
  }

  /** A NATURAL JOIN is planned without complaint, whichever columns it compares. */
  private static Optional<String> otherMatches(Trial old, Trial next) {
    return Stream.concat(
            missing(old, next).map("its NATURAL JOIN would no longer compare \"%s\""::formatted),
            missing(next, old).map("its NATURAL JOIN would also compare \"%s\""::formatted))
        .findFirst();
  }

  private static Stream<String> missing(Trial having, Trial lacking) {
    return having.matches().stream()
        .filter(match -> lacking.matches().stream().noneMatch(match::isSameAs))
        .map(match -> match.left().name());
  }

  /** A name in a string is looked up only when the statement runs. */
  private Optional<String> lostRelation(Template template) {
    return template.relations().stream()
        .filter(name ->
            SchemaConstants.of(before).relations().contains(name)
                && !SchemaConstants.of(after).relations().contains(name))
        .findFirst()
        .map("relation \"%s\" does not exist"::formatted);
  }

  private static Stream<String> unreadableStrings(Template template, Trial old, Trial next) {
    return IntStream.range(0, old.parameters().size())
        .filter(i -> template.parameters().get(i) == Template.WORDS)
        .filter(
            i -> takesNoWords(next.parameters().get(i)) && !takesNoWords(old.parameters().get(i)))
        .mapToObj(
            i -> "one of its strings is no value of type " + next.parameters().get(i).sqlName());
  }

  private static boolean takesNoWords(Type type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE, UUID, JSON, JSONB -> true;
      default -> false;
    };
  }

  /** A write that lists no columns is planned without complaint, wherever its values land. */
  private static Stream<String> misplaced(Written was, Written is, boolean copies) {
    if (!is.byPosition()) {
      return Stream.empty();
    }
    if (copies && was.given().size() != is.given().size()) {
      return Stream.of(
          "it lists no columns, and sends %d of them where table %s has %d"
              .formatted(was.given().size(), is.table().name(), is.given().size()));
    }
    return Streams.zip(was.given().stream(), is.given().stream(), Map::entry)
        .filter(pair ->
            !pair.getKey().id().equals(pair.getValue().id())
                && !pair.getKey().name().equals(pair.getValue().name()))
        .map(pair ->
            "it lists no columns, so its value for \"%s\" would go to \"%s\""
                .formatted(pair.getKey().name(), pair.getValue().name()));
  }

  private static Optional<String> ofWrites(
      Trial old, Trial next, BiFunction<Written, Written, Stream<String>> failures) {
    return Streams.zip(old.writes().stream(), next.writes().stream(), failures)
        .flatMap(reasons -> reasons)
        .findFirst();
  }

  /** An UPDATE that has always set a NOT NULL column to NULL has never found a row. */
  private static Stream<String> newNulls(
      Written was, Written is, Function<Written, List<Column>> nulls) {
    return nulls.apply(was).stream().anyMatch(Column::notNull)
        ? Stream.empty()
        : nulls.apply(is).stream()
            .filter(Column::notNull)
            .map(column ->
                "it gives no value to column \"%s\" of table \"%s\", which is NOT NULL%s"
                    .formatted(
                        column.name(),
                        is.table().name(),
                        column.hasNoDefault() ? " without a default" : ""));
  }

  /** Returns whether a text column gets another type by more than a cast. */
  private static boolean recodes(TableChange change) {
    if (!(change instanceof TableChange.Altered altered)) {
      return false;
    }
    Map<ColumnId, Expr> values = altered.rows().valuesById();
    return altered.before().columns().stream()
        .anyMatch(old -> {
          Expr value = values.get(old.id());
          return value != null
              && old.type().isText()
              && takesNoWords(value.type())
              && !Exprs.walk(value)
                  .allMatch(part -> part instanceof Expr.Cast || part.equals(old.reference()));
        });
  }

  private static Optional<String> otherColumns(List<ResultColumn> old, List<ResultColumn> next) {
    List<String> was = Lists.transform(old, Judge::describe);
    List<String> is = Lists.transform(next, Judge::describe);
    if (was.equals(is)) {
      return Optional.empty();
    }
    String gained = String.join(", ", is.stream().filter(each -> !was.contains(each)).toList());
    String lost = String.join(", ", was.stream().filter(each -> !is.contains(each)).toList());
    if (gained.isEmpty()) {
      return Optional.of(
          lost.isEmpty()
              ? "it returns its columns in another order"
              : "it no longer returns " + lost);
    }
    return Optional.of(
        lost.isEmpty()
            ? "it also returns " + gained
            : "it returns " + gained + " in place of " + lost);
  }

  private static String describe(ResultColumn column) {
    return column.name() + " " + column.type().unlimited().sqlName();
  }
}
