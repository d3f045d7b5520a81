package io.anabranch.merge;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Streams;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.edit.UpdateText;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.parse.StatementText;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Cuts the change of a table's columns at each UPDATE, so that a diff can show the statement after
 * the DDL that gives the columns the names and types which it knew.
 */
final class UpdateScript {
  /** Some DDL, and the update that follows it. */
  record Step(TableChange.Altered before, UpdateText update, String written) {}

  private final TableChange.Altered change;
  private final ColumnLineage lineage;
  private final List<Step> steps = new ArrayList<>();
  private final Map<ColumnId, Column> columns = new LinkedHashMap<>();
  private final Map<ColumnId, ColumnId> latestVersions = new HashMap<>();

  /** Each version's value over the table at the last update. */
  private final Map<ColumnId, Expr> values = new HashMap<>();

  private Table atLastUpdate;

  UpdateScript(TableChange.Altered change, ColumnLineage lineage) {
    this.change = change;
    this.lineage = lineage;
    this.atLastUpdate = change.before();
    atLastUpdate.columns().forEach(column -> columns.put(column.id(), column));
    if (!lineage.flattened()
        && lineage.fills().stream().anyMatch(fill -> Updates.find(fill.value()).isPresent())) {
      int index = 0;
      while (index < lineage.fills().size()) {
        index = take(index);
      }
    }
  }

  List<Step> steps() {
    return steps;
  }

  /** Returns what is left to do after the last update. */
  TableChange.Altered rest() {
    return steps.isEmpty() ? change : changeTo(change.after());
  }

  /** Takes one fill of DDL or all those of one update, and returns the index of the next. */
  private int take(int first) {
    ColumnLineage.Fill fill = lineage.fills().get(first);
    Optional<String> statement = Updates.find(fill.value()).map(Expr.Updated::statement);
    if (statement.isEmpty()) {
      values.put(ColumnLineage.versionOf(first), Exprs.substitute(fill.value(), values));
      latestVersions.put(fill.column().id(), ColumnLineage.versionOf(first));
      if (!fill.column().name().equals(RowIds.NAME)) {
        columns.put(fill.column().id(), fill.column());
      }
      return first + 1;
    }
    Map<ColumnId, String> names = new HashMap<>();
    Map<ColumnId, ColumnId> set = new HashMap<>();
    var assigned = new LinkedHashMap<ColumnId, Expr>();
    Expr condition = Exprs.TRUE;
    for (ColumnLineage.Fill next : fillsFrom(first)) {
      Expr.Updated update = Updates.find(next.value()).orElse(null);
      if (update == null
          || !update.statement().equals(statement.get())
          || set.containsKey(next.column().id())
          || !agree(names, namesIn(update))) {
        break;
      }
      set.put(next.column().id(), ColumnLineage.versionOf(first + set.size()));
      columns.put(next.column().id(), next.column());
      names.putAll(namesIn(update));
      assigned.put(next.column().id(), overColumns(update.value(), update));
      condition = overColumns(update.condition(), update);
    }
    Table table = tableAt(first, names);
    steps.add(
        new Step(
            changeTo(table),
            new UpdateText(table, condition, assigned),
            underLastName(statement.get())));
    latestVersions.putAll(set);
    startFrom(table);
    return first + set.size();
  }

  private Map<ColumnId, String> namesIn(Expr.Updated update) {
    Map<ColumnId, String> names = new HashMap<>();
    Streams.forEachPair(
        Exprs.columns(update).stream().map(lineage::columnOf), update.names().stream(), names::put);
    return names;
  }

  /** Fills of one text are of two statements if the columns were renamed in between. */
  private static boolean agree(Map<ColumnId, String> names, Map<ColumnId, String> others) {
    return others.entrySet().stream()
        .allMatch(other ->
            names.containsKey(other.getKey())
                ? other.getValue().equals(names.get(other.getKey()))
                : !names.containsValue(other.getValue()));
  }

  private Expr overColumns(Expr part, Expr.Updated update) {
    return Exprs.rewrite(
        Updates.opened(part, update.inputs()),
        node ->
            node instanceof Expr.ColumnRef version
                ? new Expr.ColumnRef(version.type(), lineage.columnOf(version.column()))
                : node);
  }

  private void startFrom(Table table) {
    atLastUpdate = table;
    columns.clear();
    values.clear();
    for (Column column : table.columns()) {
      columns.put(column.id(), column);
      values.put(latestVersion(column), column.reference());
    }
  }

  /** Columns that are of no more use stay until the end, unless their names are wanted. */
  private Table tableAt(int index, Map<ColumnId, String> written) {
    Set<ColumnId> needed = new HashSet<>(change.before().primaryKey().columns());
    Set<ColumnId> generated = new HashSet<>();
    Stream.concat(
            change.after().columns().stream(),
            fillsFrom(index).stream().map(ColumnLineage.Fill::column))
        .forEach(column -> {
          needed.add(column.id());
          if (column.generated() != null) {
            generated.add(column.id());
          }
        });
    fillsFrom(index)
        .forEach(fill ->
            Exprs.columns(fill.value()).forEach(version -> needed.add(lineage.columnOf(version))));
    BiMap<ColumnId, String> names = HashBiMap.create(written);
    for (Column column : columns.values()) {
      if (needed.contains(column.id()) && !names.containsKey(column.id())) {
        String name = column.name();
        for (int n = 1; names.containsValue(name); n++) {
          name = "renamed_" + n;
        }
        names.put(column.id(), name);
      }
    }
    List<Column> present = new ArrayList<>();
    for (Column column : columns.values()) {
      String name = names.get(column.id());
      if (name != null) {
        present.add(
            (generated.contains(column.id()) ? column : column.withGenerated(null)).withName(name));
      } else if (!names.containsValue(column.name()) && column.generated() == null) {
        names.put(column.id(), column.name());
        present.add(column);
      }
    }
    Table old = change.before();
    return old.with(
        old.id(),
        change.after().name(),
        present,
        old.primaryKey(),
        old.shardKey(),
        List.of(),
        List.of());
  }

  private TableChange.Altered changeTo(Table table) {
    return new TableChange.Altered(
        atLastUpdate,
        table,
        new RowMapping(
            atLastUpdate.layout(),
            table.layout(),
            table.columns().stream()
                .map(column -> values.getOrDefault(latestVersion(column), column.reference()))
                .map(Conversions::simplify)
                .toList()));
  }

  /** A diff renames the tables first. */
  private String underLastName(String statement) {
    Query.FromTable written =
        ((Write.Update) Parser.parse(statement).getFirst().statement()).table();
    return written.name().standsFor(change.after())
        ? statement
        : StatementText.withTable(
            statement, SqlPrinter.name(change.after()) + " AS " + Names.quote(written.alias()));
  }

  private ColumnId latestVersion(Column column) {
    return latestVersions.getOrDefault(column.id(), column.id());
  }

  private List<ColumnLineage.Fill> fillsFrom(int index) {
    return lineage.fills().subList(index, lineage.fills().size());
  }
}
