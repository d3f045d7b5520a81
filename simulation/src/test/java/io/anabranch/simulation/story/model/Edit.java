package io.anabranch.simulation.story.model;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One statement of DDL: its text, and what it does to a schema and to a row. */
public sealed interface Edit {
  int table();

  String sql(Schema schema);

  Schema apply(Schema schema);

  default Row convert(Row row) {
    return row;
  }

  /** Returns the columns that it changes or reads. */
  default List<Integer> columns() {
    return List.of();
  }

  /** Says whether it drops its columns, or converts them other than by widening. */
  default boolean destroys() {
    return false;
  }

  /** Says whether a writer who has not heard of it would write the wrong values. */
  default boolean changesMeaning() {
    return false;
  }

  /** Says whether some rows would make it fail. */
  default boolean canFail() {
    return true;
  }

  static List<Edit> of(int table, List<Edit> edits) {
    return edits.stream().filter(edit -> edit.table() == table).toList();
  }

  static Row convertAll(List<Edit> edits, int table, Row row) {
    var overflowed = new HashSet<Integer>();
    for (Edit edit : of(table, edits)) {
      Unmodelled.when(
          (edit.destroys() || edit.changesMeaning() || edit instanceof Retype)
              && !Collections.disjoint(overflowed, edit.columns()),
          "a value that only a type on the way cannot hold");
      if (edit instanceof Retype retype && !retype.to.holds(row.get(retype.column))) {
        overflowed.add(retype.column);
      }
      row = edit.convert(row);
      if (edit instanceof AddColumn add && !add.added.type().holds(row.get(add.added.id()))) {
        overflowed.add(add.added.id());
      }
    }
    return row;
  }

  record CreateTable(Table created, boolean single) implements Edit {
    @Override
    public int table() {
      return created.id();
    }

    @Override
    public String sql(Schema schema) {
      return "CREATE TABLE %s (%s, CONSTRAINT %s PRIMARY KEY (%s))%s"
          .formatted(
              created.name(),
              created.columns().values().stream()
                  .map(Column::sql)
                  .collect(Collectors.joining(", ")),
              created.keyName(),
              created.names(created.key()),
              single ? " WITH (placement = 'single')" : "");
    }

    @Override
    public Schema apply(Schema schema) {
      Unmodelled.when(schema.has(table()), "the table exists");
      return schema.with(created);
    }
  }

  record DropTable(int table) implements Edit {
    @Override
    public String sql(Schema schema) {
      return "DROP TABLE " + schema.table(table).name();
    }

    @Override
    public Schema apply(Schema schema) {
      return schema.without(schema.table(table).id());
    }
  }

  /** A change of one table that stays. */
  sealed interface Alter extends Edit {
    String action(Table table);

    Table alter(Table table);

    @Override
    default String sql(Schema schema) {
      return "ALTER TABLE " + schema.table(table()).name() + " " + action(schema.table(table()));
    }

    @Override
    default Schema apply(Schema schema) {
      return schema.with(alter(schema.table(table())));
    }
  }

  /** A change of one column that exists. */
  sealed interface OfColumn extends Alter {
    int column();

    @Override
    default List<Integer> columns() {
      return List.of(column());
    }
  }

  record RenameTable(int table, String name) implements Alter {
    @Override
    public String action(Table old) {
      return "RENAME TO " + name;
    }

    @Override
    public Table alter(Table old) {
      return old.named(name);
    }

    @Override
    public boolean canFail() {
      return false;
    }
  }

  record Rekey(int table, List<Integer> key) implements Alter {
    @Override
    public String action(Table old) {
      return "DROP CONSTRAINT %1$s, ADD CONSTRAINT %1$s PRIMARY KEY (%2$s)"
          .formatted(old.keyName(), old.names(key));
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(key.equals(old.key()), "the same key");
      Unmodelled.when(new Parents(old).any(), "a key that is referenced");
      return old.keyed(key);
    }
  }

  /** Existing rows get the default, or with a source that column's value. */
  record AddColumn(int table, Column added, @Nullable Integer source) implements Alter {
    @Override
    public String action(Table old) {
      return "ADD " + added.sql() + (source == null ? "" : " USING " + old.column(source).name());
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(source != null && old.column(source).type() == Type.TEXT, "text as a number");
      return old.with(added);
    }

    @Override
    public Row convert(Row row) {
      return row.with(added.id(), source == null ? added.fallback() : row.get(source));
    }

    @Override
    public List<Integer> columns() {
      return source == null ? List.of(added.id()) : List.of(added.id(), source);
    }

    @Override
    public boolean changesMeaning() {
      return source != null;
    }

    @Override
    public boolean canFail() {
      return source != null || added.notNull();
    }
  }

  record DropColumn(int table, int column) implements OfColumn {
    @Override
    public String action(Table old) {
      return "DROP " + old.column(column).name();
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(old.key().contains(old.column(column).id()), "a table without a key");
      return old.without(column);
    }

    @Override
    public Row convert(Row row) {
      return row.with(column, null);
    }

    @Override
    public boolean destroys() {
      return true;
    }

    @Override
    public boolean canFail() {
      return false;
    }
  }

  record RenameColumn(int table, int column, String name) implements OfColumn {
    @Override
    public String action(Table old) {
      return "RENAME " + old.column(column).name() + " TO " + name;
    }

    @Override
    public Table alter(Table old) {
      return old.with(old.column(column).named(name));
    }

    @Override
    public boolean canFail() {
      return false;
    }
  }

  record Retype(int table, int column, Type from, Type to) implements OfColumn {
    Retype undone() {
      return new Retype(table, column, to, from);
    }

    @Override
    public String action(Table old) {
      return "ALTER " + old.column(column).name() + " TYPE " + to;
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(from == to || old.column(column).type() != from, "another type");
      Unmodelled.when(destroys() && old.key().getFirst() == column, "a converted shard key");
      Unmodelled.when(
          to == Type.TEXT && old.rules(Rule.Kind.CHECK).anyMatch(rule -> rule.column() == column),
          "text as a number");
      Unmodelled.when(to == Type.TEXT && new Parents(old).join(column), "text as a number");
      return old.with(old.column(column).typed(to));
    }

    @Override
    public boolean destroys() {
      return !from.widensTo(to);
    }

    @Override
    public boolean canFail() {
      return destroys();
    }
  }

  record Rewrite(int table, int column, Formula formula) implements OfColumn {
    @Override
    public String action(Table old) {
      return "ALTER %1$s TYPE %2$s USING %1$s %3$s"
          .formatted(old.column(column).name(), old.column(column).type(), formula);
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(old.key().getFirst() == column, "a converted shard key");
      Unmodelled.when(old.column(column).type() == Type.TEXT, "text as a number");
      return old.with(old.column(column).rewritten());
    }

    @Override
    public Row convert(Row row) {
      return row.get(column) == null ? row : row.with(column, formula.apply(row.get(column)));
    }

    @Override
    public boolean destroys() {
      return true;
    }

    @Override
    public boolean changesMeaning() {
      return true;
    }
  }

  record Require(int table, int column, boolean notNull) implements OfColumn {
    @Override
    public String action(Table old) {
      return "ALTER " + old.column(column).name() + (notNull ? " SET" : " DROP") + " NOT NULL";
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(
          old.column(column).notNull() == notNull || old.key().contains(column), "no change");
      return old.with(old.column(column).required(notNull));
    }
  }

  record AddRule(int table, Rule rule) implements OfColumn {
    @Override
    public int column() {
      return rule.column();
    }

    @Override
    public String action(Table old) {
      if (rule.kind() == Rule.Kind.REFERENCE) {
        return "ADD CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s"
            .formatted(rule.name(), old.names(List.of(old.key().getFirst(), column())), old.name());
      }
      return "ADD CONSTRAINT %s CHECK (%s <> %d)"
          .formatted(rule.name(), old.names(columns()), Rule.FORBIDDEN);
    }

    @Override
    public String sql(Schema schema) {
      Table old = schema.table(table);
      String index = "INDEX " + rule.name() + " ON " + old.name();
      return switch (rule.kind()) {
        case CHECK, REFERENCE -> OfColumn.super.sql(schema);
        case INDEX -> "CREATE %s (%s)".formatted(index, old.names(columns()));
        case UNIQUE ->
            "CREATE UNIQUE %s (%s)"
                .formatted(index, old.names(List.of(old.key().getFirst(), column())));
      };
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(old.key().getFirst() == old.column(column()).id(), "a rule on the shard key");
      Unmodelled.when(
          rule.kind() == Rule.Kind.CHECK && old.column(column()).type() == Type.TEXT,
          "text as a number");
      Unmodelled.when(
          rule.kind() == Rule.Kind.REFERENCE
              && (old.key().size() != 2
                  || Stream.of(column(), old.key().getLast())
                      .anyMatch(id -> old.column(id).type() == Type.TEXT)),
          "a key that cannot be referenced");
      return old.ruled(old.rules().plus(rule.id(), rule));
    }

    @Override
    public boolean canFail() {
      return rule.kind() != Rule.Kind.INDEX;
    }
  }

  record DropRule(int table, Rule rule) implements OfColumn {
    @Override
    public int column() {
      return rule.column();
    }

    @Override
    public String action(Table old) {
      return "DROP CONSTRAINT " + rule.name();
    }

    @Override
    public String sql(Schema schema) {
      return rule.kind() == Rule.Kind.CHECK || rule.kind() == Rule.Kind.REFERENCE
          ? OfColumn.super.sql(schema)
          : "DROP INDEX " + rule.name();
    }

    @Override
    public Table alter(Table old) {
      Unmodelled.when(!old.rules().containsKey(rule.id()), "no such rule");
      return old.ruled(old.rules().minus(rule.id()));
    }

    @Override
    public boolean canFail() {
      return false;
    }
  }
}
