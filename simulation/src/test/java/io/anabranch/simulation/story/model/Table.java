package io.anabranch.simulation.story.model;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/** A table's definition. The first column of its key is the shard key. */
public record Table(
    int id,
    String name,
    PMap<Integer, Column> columns,
    List<Integer> key,
    PMap<Integer, Rule> rules) {
  /** What is wrong with some row: the SQLSTATE, and the id of the column, rule or key. */
  record Violation(String state, int of) {}

  /** The table is keyed by so many of its first columns. */
  public static Table of(int id, List<Column> columns, int keyLength) {
    var table = new Table(id, "t" + id, TreePMap.empty(), List.of(), TreePMap.empty());
    for (Column column : columns) {
      table = table.with(column);
    }
    return table.keyed(columns.stream().limit(keyLength).map(Column::id).toList());
  }

  public Column column(int column) {
    return Unmodelled.ifNull(columns.get(column), "no such column");
  }

  Table with(Column column) {
    return new Table(id, name, columns.plus(column.id(), column), key, rules);
  }

  Table without(int column) {
    var gone = rules.values().stream().filter(rule -> rule.column() == column).map(Rule::id);
    return new Table(id, name, columns.minus(column), key, rules.minusAll(gone.toList()));
  }

  Table ruled(PMap<Integer, Rule> newRules) {
    return new Table(id, name, columns, key, newRules);
  }

  Table named(String newName) {
    return new Table(id, newName, columns, key, rules);
  }

  Table keyed(List<Integer> newKey) {
    var table = new Table(id, name, columns, newKey, rules);
    for (int column : newKey) {
      table = table.with(column(column).required(true));
    }
    return table;
  }

  Stream<Rule> rules(Rule.Kind kind) {
    return rules.values().stream().filter(rule -> rule.kind() == kind);
  }

  String names(Collection<Integer> ids) {
    return ids.stream().map(column -> column(column).name()).collect(Collectors.joining(", "));
  }

  String keyName() {
    return "t" + id + "_key";
  }

  Key keyOf(Row row) {
    return new Key(id, Key.PRIMARY, key.stream().map(row::get).toList());
  }

  /** Returns the row's primary key and its unique values. */
  List<Key> claims(Row row) {
    var claims = new ArrayList<>(List.of(keyOf(row)));
    rules(Rule.Kind.UNIQUE)
        .filter(rule -> row.get(rule.column()) != null)
        .forEach(rule ->
            claims.add(
                new Key(
                    id,
                    rule.id(),
                    Arrays.asList(row.get(key.getFirst()), row.get(rule.column())))));
    return claims;
  }

  Multiset<Key> claims(List<Row> rows) {
    Multiset<Key> all = LinkedHashMultiset.create();
    rows.forEach(row -> all.addAll(claims(row)));
    return all;
  }

  Comparator<Row> order() {
    Comparator<Row> order = (_, _) -> 0;
    for (int column : key) {
      order =
          column(column).type() == Type.TEXT
              ? order.thenComparing(row -> row.get(column).toString())
              : order.thenComparing(row -> row.get(column));
    }
    return order;
  }

  boolean holdsValuesOf(Row row) {
    return columns.values().stream().allMatch(column -> column.type().holds(row.get(column.id())));
  }

  Set<Violation> violations(List<Row> rows) {
    var found = new LinkedHashSet<Violation>();
    for (Row row : rows) {
      for (Column column : columns.values()) {
        if (!column.type().holds(row.get(column.id()))) {
          found.add(new Violation(Answer.OUT_OF_RANGE, column.id()));
        } else if (column.notNull() && row.get(column.id()) == null) {
          found.add(new Violation("23502", column.id()));
        }
      }
      rules(Rule.Kind.CHECK)
          .filter(rule -> Rule.FORBIDDEN.equals(row.get(rule.column())))
          .forEach(rule -> found.add(new Violation("23514", rule.id())));
    }
    claims(rows).entrySet().stream()
        .filter(claim -> claim.getCount() > 1)
        .forEach(claim -> found.add(new Violation(Answer.DUPLICATE, claim.getElement().index())));
    return found;
  }

  /** Says whether production could hold just these rows. */
  boolean admitsAll(List<Row> rows) {
    return violations(rows).isEmpty() && new Parents(this).broken(rows).isEmpty();
  }

  /** Says whether a later version has the same key, apart from widening. */
  boolean keepsKeyIn(Table later) {
    return key.equals(later.key)
        && key.stream()
            .map(this::column)
            .allMatch(old -> {
              Column now = later.column(old.id());
              return old.rewrites() == now.rewrites()
                  && (old.type() == now.type() || old.type().widensTo(now.type()));
            });
  }

  Table widest() {
    Table table = this;
    for (Column column : columns.values()) {
      table = table.with(column.type() == Type.TEXT ? column : column.typed(Type.BIGINT));
    }
    return table;
  }

  /** Reads a row of another version. A column which that one lacks reads as its default. */
  Row read(Row row, Table version) {
    Row read = Row.EMPTY;
    for (Column column : columns.values()) {
      read =
          read.with(
              column.id(),
              version.columns.containsKey(column.id()) ? row.get(column.id()) : column.fallback());
    }
    return read;
  }

  /** Returns what a client sees of a row. */
  Map<String, String> show(Row row) {
    var shown = new TreeMap<String, String>();
    columns
        .values()
        .forEach(column -> shown.put(column.name(), String.valueOf(row.get(column.id()))));
    return shown;
  }
}
