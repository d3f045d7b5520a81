package io.anabranch.model.change;

import com.google.common.collect.Maps;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the foreign keys that the rows must be shown to keep, before a change may swap. */
public final class UnprovenKeys {
  private UnprovenKeys() {}

  /**
   * Returns them as they are after the change: the new, the validated, and those whose values
   * change.
   */
  public static List<Reference> of(Schema after, SchemaChange change) {
    Map<TableId, TableChange> changes = Maps.uniqueIndex(change.tables(), TableChange::id);
    return Reference.allOf(after).stream()
        .filter(reference -> {
          ForeignKey key = reference.key();
          TableChange child = changes.get(reference.child().id());
          return (child instanceof TableChange.Created && key.valid())
              || (child instanceof TableChange.Altered altered && isUnproven(key, altered))
              || (key.valid()
                  && changes.get(key.parent()) instanceof TableChange.Altered parent
                  && rewrites(parent, key.referenced()));
        })
        .toList();
  }

  /** Returns whether a table's change leaves any of its own keys to be proved. */
  public static boolean anyOf(TableChange.Altered child) {
    return child.after().foreignKeys().stream().anyMatch(key -> isUnproven(key, child));
  }

  private static boolean isUnproven(ForeignKey key, TableChange.Altered child) {
    return key.valid()
        && (child.before().findForeignKey(key.id()).filter(ForeignKey::valid).isEmpty()
            || rewrites(child, key.columns()));
  }

  /** Returns whether a change gives any of these columns other values. */
  public static boolean rewrites(TableChange.Altered change, List<ColumnId> columns) {
    Map<ColumnId, Expr> values = change.rows().valuesById();
    return columns.stream()
        .anyMatch(column ->
            !Optional.ofNullable(values.get(column))
                .flatMap(InPlace::sameBytes)
                .equals(Optional.of(column)));
  }
}
