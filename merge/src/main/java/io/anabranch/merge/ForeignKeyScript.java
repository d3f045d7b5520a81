package io.anabranch.merge;

import com.google.common.collect.Maps;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.KeyPrinter;
import io.anabranch.sql.print.SqlPrinter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The statements for a change's foreign keys. They are dropped before all else and added after it,
 * so that none is ever without its tables, its unique key or matching types.
 */
final class ForeignKeyScript {
  private final Map<Long, Reference> before;
  private final Map<Long, Reference> after;
  private final Map<TableId, TableChange> changes;
  private final List<MergeResult.Change> script;

  /** Takes the tables' changes without what the statements about enum types do to them. */
  ForeignKeyScript(
      Schema from, Schema to, List<TableChange> tables, List<MergeResult.Change> script) {
    this.before = byId(from);
    this.after = byId(to);
    this.changes = Maps.uniqueIndex(tables, TableChange::id);
    this.script = script;
  }

  static String object(Reference reference) {
    return "constraint " + reference.child().name() + "." + reference.key().name();
  }

  /** Returns the ids of the keys that stay, but which these statements drop and make again. */
  Stream<Long> remade() {
    return before.keySet().stream().filter(id -> after.containsKey(id) && !isKept(id));
  }

  void drop() {
    before.values().stream()
        .filter(old -> !isKept(old.key().id()))
        .forEach(old -> alter(old, "DROP", ""));
  }

  void add() {
    for (Reference reference : after.values()) {
      ForeignKey key = reference.key();
      if (!isKept(key.id())) {
        script.add(new MergeResult.Change(object(reference), KeyPrinter.add(reference)));
        continue;
      }
      ForeignKey old = Objects.requireNonNull(before.get(key.id())).key();
      if (old.options().timing() != key.options().timing()) {
        alter(reference, "ALTER", " " + key.options().timing().sql());
      }
      if (key.valid() && !old.valid()) {
        alter(reference, "VALIDATE", "");
      }
    }
  }

  /** Returns whether a key can stand through every one of the other statements. */
  boolean isKept(long id) {
    Reference old = before.get(id);
    Reference now = after.get(id);
    return old != null
        && now != null
        && (now.key().valid() || !old.key().valid())
        && (old.parentKey().equals(now.parentKey()) || keepsPrimaryKey(old, now))
        && !converts(old.child(), old.key().columns())
        && !converts(old.parent(), old.key().referenced());
  }

  /** No statement is written for a primary key that was made again on the same columns. */
  private static boolean keepsPrimaryKey(Reference old, Reference now) {
    return old.parentKey().equals(old.parent().primaryKey().id())
        && old.parent().primaryKey().columns().equals(now.parent().primaryKey().columns());
  }

  private boolean converts(Table table, List<ColumnId> columns) {
    return changes.get(table.id()) instanceof TableChange.Altered altered
        && UnprovenKeys.rewrites(altered, columns);
  }

  private void alter(Reference reference, String verb, String rest) {
    script.add(
        new MergeResult.Change(
            object(reference),
            "ALTER TABLE %s %s CONSTRAINT %s%s"
                .formatted(
                    SqlPrinter.name(reference.child()),
                    verb,
                    Names.quote(reference.key().name()),
                    rest)));
  }

  private static Map<Long, Reference> byId(Schema schema) {
    return Maps.uniqueIndex(Reference.allOf(schema), reference -> reference.key().id());
  }
}
