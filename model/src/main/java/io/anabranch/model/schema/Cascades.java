package io.anabranch.model.schema;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.anabranch.model.expr.Exprs;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What a write of one table may come to, with the actions of foreign keys. */
public final class Cascades {
  private final List<Reference> references;
  private final Set<TableId> deletedFrom = new HashSet<>();
  private final Set<ColumnId> updated = new HashSet<>();
  private final Set<TableId> written = new HashSet<>();

  private Cascades(Schema schema) {
    this.references = Reference.allOf(schema);
  }

  public static Cascades ofDelete(Schema schema, TableId table) {
    var cascades = new Cascades(schema);
    cascades.deletedFrom.add(table);
    return cascades.spread();
  }

  public static Cascades ofUpdate(Schema schema, Table table, List<ColumnId> assigned) {
    var cascades = new Cascades(schema);
    cascades.update(table, assigned);
    return cascades.spread();
  }

  public static Set<TableId> ofAnyWrite(Schema schema, TableId id) {
    Table table = schema.table(id);
    return Sets.union(
        ofDelete(schema, id).written,
        ofUpdate(schema, table, Lists.transform(table.columns(), Column::id)).written);
  }

  /** Returns the tables that the actions may write. */
  public Set<TableId> written() {
    return written;
  }

  public boolean mayDeleteFrom(TableId table) {
    return deletedFrom.contains(table);
  }

  public boolean maySet(ColumnId column) {
    return updated.contains(column);
  }

  /** Returns whether a key's parent may lose a value that children could reference. */
  public boolean mayVacate(ForeignKey key) {
    return deletedFrom.contains(key.parent()) || !Collections.disjoint(updated, key.referenced());
  }

  /**
   * Returns whether a delete ends alike in any order of its actions. It does if each table is
   * reached by one key, or only by keys that delete, and no action changes a value that is
   * referenced.
   *
   * @param kept a table whose own actions and checks keep their order
   */
  public boolean ignoresOrderBeside(TableId kept) {
    return references.stream()
            .flatMap(each -> each.key().referenced().stream())
            .noneMatch(this::maySet)
        && references.stream()
            .filter(each -> mayVacate(each.key()) && !each.child().id().equals(kept))
            .collect(Collectors.groupingBy(each -> each.child().id()))
            .values()
            .stream()
            .allMatch(keys -> keys.size() == 1 || keys.stream().allMatch(Cascades::deletes));
  }

  private static boolean deletes(Reference reference) {
    return reference.key().options().onDelete() == ForeignKey.Action.CASCADE;
  }

  private Cascades spread() {
    for (int known = 0; known < deletedFrom.size() + updated.size(); ) {
      known = deletedFrom.size() + updated.size();
      references.forEach(this::follow);
    }
    return this;
  }

  private void follow(Reference reference) {
    ForeignKey key = reference.key();
    boolean onDelete = key.options().onDelete().writes() && deletedFrom.contains(key.parent());
    boolean onUpdate =
        key.options().onUpdate().writes() && !Collections.disjoint(updated, key.referenced());
    boolean deletes = onDelete && deletes(reference);
    if (onDelete || onUpdate) {
      written.add(reference.child().id());
    }
    if (deletes) {
      deletedFrom.add(reference.child().id());
    }
    if (onUpdate || (onDelete && !deletes)) {
      update(reference.child(), key.columns());
    }
  }

  private void update(Table table, List<ColumnId> columns) {
    updated.addAll(columns);
    table.columns().stream()
        .filter(column ->
            column.generated() != null
                && !Collections.disjoint(Exprs.columns(column.generated()), columns))
        .forEach(column -> updated.add(column.id()));
  }
}
