package io.anabranch.merge;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TypeChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.EnumType;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a diff does, as verbs and the ids of their objects. Unlike the diff's SQL, the list
 * stays the same when other merges rename or widen those objects. For one state of a branch, a diff
 * whose effects are among another's does nothing that the other does not.
 */
public final class Effects {
  /** Begins the effects that 0.4.0 did not list, and that its approvals therefore lack. */
  private static final String LATER = "also ";

  private final Set<String> effects = new TreeSet<>();

  private Effects() {}

  /**
   * Returns the effects of a change to a schema. Approvals store them, so their words are fixed.
   */
  public static Set<String> of(Schema schema, SchemaChange change) {
    var list = new Effects();
    SchemaChange tables = new TypeScript(schema, change, new ArrayList<>()).restate(change);
    for (TableChange table : tables.tables()) {
      switch (table) {
        case TableChange.Created(Table after) -> {
          list.add("create", after.id().value());
          Rule.allOf(after).forEach(rule -> list.add("create", rule.id()));
          after.foreignKeys().forEach(key -> list.add(LATER + "create", key.id()));
        }
        case TableChange.Dropped(Table before) -> list.add("drop", before.id().value());
        case TableChange.Altered altered -> list.addTable(altered);
      }
    }
    change.types().forEach(list::addType);
    change.definitions().forEach(list::addDefinition);
    change.comments().forEach(comment -> list.add("comment", comment.object()));
    for (NamespaceChange namespace : change.namespaces()) {
      list.effects.add(
          (namespace.created() ? "create schema " : "drop schema ") + namespace.name());
    }
    return list.effects;
  }

  private void addTable(TableChange.Altered change) {
    Table before = change.before();
    Table after = change.after();
    long table = before.id().value();
    addUnlessEqual("rename", table, before.name(), after.name());
    addUnlessEqual("rekey", table, before.primaryKey().columns(), after.primaryKey().columns());
    addUnlessEqual("rename key", table, before.primaryKey().name(), after.primaryKey().name());
    Map<ColumnId, Expr> values = change.rows().valuesById();
    for (Column old : before.columns()) {
      after
          .findColumn(old.id())
          .ifPresentOrElse(
              column -> addColumn(old, column, Objects.requireNonNull(values.get(old.id()))),
              () -> add("drop", old.id().value()));
    }
    after.columns().stream()
        .filter(column -> before.findColumn(column.id()).isEmpty())
        .forEach(column -> add("create", column.id().value()));
    addForeignKeys(before, after);
    for (Rule old : Rule.allOf(before)) {
      old.in(after)
          .ifPresentOrElse(
              rule -> {
                addUnlessEqual("rename", old.id(), old.name(), rule.name());
                addUnlessEqual("validate", old.id(), old.isValid(), rule.isValid());
              },
              () -> add("drop", old.id()));
    }
    Rule.allOf(after).stream()
        .filter(rule -> rule.in(before).isEmpty())
        .forEach(rule -> add("create", rule.id()));
  }

  /** Returns whether every release that records what an approval covers has listed such effects. */
  public static boolean wasAlwaysListed(String effect) {
    return !effect.startsWith(LATER);
  }

  private void addForeignKeys(Table before, Table after) {
    for (ForeignKey old : before.foreignKeys()) {
      after
          .findForeignKey(old.id())
          .ifPresentOrElse(
              key -> {
                addUnlessEqual(LATER + "rename", old.id(), old.name(), key.name());
                addUnlessEqual(LATER + "validate", old.id(), old.valid(), key.valid());
                addUnlessEqual(
                    LATER + "redefine",
                    old.id(),
                    old.withName(key.name()).withValidity(key.valid()),
                    key);
              },
              () -> add(LATER + "drop", old.id()));
    }
    after.foreignKeys().stream()
        .filter(key -> before.findForeignKey(key.id()).isEmpty())
        .forEach(key -> add(LATER + "create", key.id()));
  }

  private static @Nullable String domainOf(Column column) {
    return column.domain() == null ? null : column.domain().name();
  }

  private void addColumn(Column old, Column column, Expr value) {
    long id = old.id().value();
    addUnlessEqual("rename", id, old.name(), column.name());
    addUnlessEqual("retype", id, old.type(), column.type());
    addUnlessEqual(LATER + "domain", id, domainOf(old), domainOf(column));
    addUnlessEqual("nullability", id, old.notNull(), column.notNull());
    addUnlessEqual("identity", id, old.identity(), column.identity());
    addUnlessEqual("generation", id, old.generated() == null, column.generated() == null);
    if (Expressions.changesDefault(old, column)) {
      add("default", id);
    }
    if (column.generated() == null && !Conversions.isWidening(value, old.id())) {
      add("rewrite", id);
    }
  }

  private void addDefinition(DefinitionChange change) {
    Definition before = change.before();
    Definition after = change.after();
    if (before == null || after == null) {
      add(before == null ? "create" : "drop", change.id());
    } else {
      addUnlessEqual("rename", change.id(), before.name(), after.name());
      addUnlessEqual("redefine", change.id(), before.withName(after.name()), after);
    }
  }

  private void addType(TypeChange change) {
    EnumType before = change.before();
    EnumType after = change.after();
    if (after == null) {
      add("drop", change.id());
      return;
    }
    if (before == null) {
      add("create", change.id());
    } else {
      addUnlessEqual("rename", change.id(), before.name(), after.name());
    }
    for (EnumType.Label label : after.labels()) {
      if (before == null || before.findLabel(label.id()).isEmpty()) {
        add("add value " + label.id(), change.id());
      } else {
        String old = before.findLabel(label.id()).orElseThrow().text();
        addUnlessEqual("rename value " + label.id(), change.id(), old, label.text());
      }
    }
  }

  private void addUnlessEqual(
      String verb, long object, @Nullable Object before, @Nullable Object after) {
    if (!Objects.equals(before, after)) {
      add(verb, object);
    }
  }

  private void add(String verb, long object) {
    effects.add(verb + " " + object);
  }
}
