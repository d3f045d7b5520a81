package io.anabranch.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What an approver should know about a change that is otherwise valid. */
public final class Warnings {
  private static final String OLD_NAME_FAILS = "Statements that use the old name will fail.";
  private static final String OMISSION_FAILS = "Inserts that omit it will fail.";

  static final String ADDED_AGAIN = " is dropped and added again";

  private Warnings() {}

  /** Returns a warning as it holds for a merge with an overlap. */
  public static String withOverlap(String warning) {
    return warning
        .replace(OLD_NAME_FAILS, "The old name works until the merge is finished.")
        .replace(OMISSION_FAILS, "Inserts that omit it will fail, unless the overlap fills it.");
  }

  static List<String> about(SchemaChange change) {
    return change.tables().stream()
        .flatMap(table ->
            switch (table) {
              case TableChange.Dropped(Table before) ->
                  Stream.of(
                      "Table " + before.name() + " is dropped, and all its rows are destroyed.");
              case TableChange.Created(Table after) -> duplicates(after, _ -> true);
              case TableChange.Altered altered ->
                  Stream.concat(
                      Streams.concat(
                          lostValues(altered),
                          localTimes(altered),
                          keptShardKey(altered),
                          renames(altered),
                          requiredColumns(altered)),
                      duplicates(
                          altered.after(),
                          index -> altered.before().findIndex(index.id()).isEmpty()));
            })
        .toList();
  }

  /** A new table is left out, since it is empty and its next migration may well add the index. */
  static Stream<String> aboutForeignKeys(SchemaChange change) {
    return change.tables().stream()
        .flatMap(table ->
            table instanceof TableChange.Altered(Table before, Table after, _)
                ? after.foreignKeys().stream()
                    .filter(key ->
                        before.findForeignKey(key.id()).isEmpty()
                            && ChildPath.of(after, key).parts().isEmpty())
                    .map(key ->
                        "No index of table %s starts with a column of foreign key %s. Deleting a row that it references will read the whole table."
                            .formatted(after.name(), key.name()))
                : Stream.empty());
  }

  private static Stream<String> renames(TableChange.Altered change) {
    Table before = change.before();
    Table after = change.after();
    String renamed = "%s is renamed to %s. " + OLD_NAME_FAILS;
    return Stream.concat(
        before.name().equals(after.name())
            ? Stream.empty()
            : Stream.of(renamed.formatted("Table " + before.name(), after.name())),
        before.visibleColumns().stream()
            .flatMap(old ->
                after
                    .findColumn(old.id())
                    .map(Column::name)
                    .filter(name -> !name.equals(old.name()))
                    .map(name ->
                        renamed.formatted("Column " + before.name() + "." + old.name(), name))
                    .stream()));
  }

  private static Stream<String> requiredColumns(TableChange.Altered change) {
    return change.after().visibleColumns().stream()
        .filter(column ->
            column.notNull()
                && column.hasNoDefault()
                && change.before().findColumn(column.id()).isEmpty())
        .map(column ->
            "Column %s.%s is new, NOT NULL and without a default. %s"
                .formatted(change.after().name(), column.name(), OMISSION_FAILS));
  }

  /** Someone who puts another column first in the key may expect the rows to move. */
  private static Stream<String> keptShardKey(TableChange.Altered change) {
    Table table = change.after();
    ColumnId first = table.primaryKey().columns().getFirst();
    return first.equals(table.shardKey())
            || first.equals(change.before().primaryKey().columns().getFirst())
        ? Stream.empty()
        : Stream.of(
            "Table %s stays %s, although its new primary key starts with %s."
                .formatted(table.name(), SqlPrinter.placement(table), table.column(first).name()));
  }

  private static Stream<String> lostValues(TableChange.Altered change) {
    Map<ColumnId, Expr> values = change.rows().valuesById();
    return change.before().visibleColumns().stream()
        .flatMap(column -> {
          String name = "Column " + change.before().name() + "." + column.name();
          Expr value = values.get(column.id());
          if (value == null) {
            boolean addedAgain =
                change
                    .after()
                    .findColumn(column.name())
                    .filter(again -> change.before().findColumn(again.id()).isEmpty())
                    .isPresent();
            return Stream.of(
                name
                    + (addedAgain ? ADDED_AGAIN : " is dropped")
                    + ", and its values are destroyed.");
          }
          boolean kept =
              change.after().column(column.id()).generated() != null
                  || Conversions.undo(value, column.id()).isPresent();
          if (kept) {
            return Stream.empty();
          }
          return Stream.of(
              name
                  + " is rewritten as "
                  + SqlPrinter.expression(value, change.before())
                  + ", and its old values are destroyed"
                  + rareLoss(column, value)
                  + ".");
        });
  }

  /** Says which values are lost by a conversion that looks as if it kept them all. */
  private static String rareLoss(Column column, Expr value) {
    if (Conversions.undoMostValues(value, column.id()).isEmpty()) {
      return "";
    }
    return column.type().isText()
        ? " where they end in spaces that no longer fit"
        : " where a change of the clocks gives two of them the same result";
  }

  /** The SQL of a change does not show the time zone of the session that made it. */
  private static Stream<String> localTimes(TableChange.Altered change) {
    Map<ColumnId, Expr> values = change.rows().valuesById();
    return change.after().columns().stream()
        .flatMap(column ->
            Stream.ofNullable(values.get(column.id()))
                .flatMap(value -> Expressions.zones(value).stream())
                .filter(zone -> !TimeZones.ofSession(zone).equals(Zone.UTC))
                .distinct()
                .map(zone ->
                    "Column %s.%s is computed in time zone %s, not UTC."
                        .formatted(change.after().name(), column.name(), zone)));
  }

  private static Stream<String> duplicates(Table table, Predicate<Index> isNew) {
    List<Index.Part> keyParts =
        table.keyColumns().stream()
            .map(column -> new Index.Part(column.reference(), false, false))
            .toList();
    List<Index> earlier =
        new ArrayList<>(
            List.of(
                new Index(
                    table.primaryKey().id(),
                    table.primaryKey().name(),
                    keyParts,
                    null,
                    true,
                    true)));
    earlier.addAll(table.indexes().stream().filter(isNew.negate()).toList());
    List<String> warnings = new ArrayList<>();
    for (Index index : table.indexes().stream().filter(isNew).toList()) {
      earlier.stream()
          .filter(other ->
              Lists.transform(other.parts(), Index.Part::withoutLimit)
                      .equals(Lists.transform(index.parts(), Index.Part::withoutLimit))
                  && Objects.equals(other.predicate(), index.predicate())
                  && other.included().equals(index.included()))
          .findFirst()
          .ifPresent(other ->
              warnings.add(
                  "Index %s duplicates %s on table %s. Every write will pay for both."
                      .formatted(index.name(), other.name(), table.name())));
      earlier.add(index);
    }
    return warnings.stream();
  }
}
