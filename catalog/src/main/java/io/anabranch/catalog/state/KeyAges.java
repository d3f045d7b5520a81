package io.anabranch.catalog.state;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Since which version of the schema each table's keys, written as text, have named the same rows.
 *
 * @param knownSince the version before which nothing is known, as after the restore of an older
 *     backup
 */
public record KeyAges(long knownSince, Map<TableId, Long> changedAt) {
  static KeyAges from(long version) {
    return new KeyAges(version, Map.of());
  }

  long keptSince(TableId table) {
    return changedAt.getOrDefault(table, knownSince);
  }

  KeyAges then(SchemaChange change, long version) {
    var next = new HashMap<>(changedAt);
    Stream.concat(
            Stream.ofNullable(change.reversal()).flatMap(undone -> undone.merged().stream()),
            change.tables().stream())
        .forEach(table -> {
          if (table instanceof TableChange.Dropped) {
            next.remove(table.id());
          } else if (table instanceof TableChange.Altered altered
              ? !keepsKeys(altered)
              : change.reversal() != null) {
            next.put(table.id(), version);
          }
        });
    return new KeyAges(knownSince, next);
  }

  private static boolean keepsKeys(TableChange.Altered altered) {
    Map<ColumnId, Expr> values = altered.rows().valuesById();
    return keyIds(altered.before()).equals(keyIds(altered.after()))
        && altered.before().keyColumns().stream()
            .allMatch(old -> isKept(Objects.requireNonNull(values.get(old.id())), old));
  }

  private static List<ColumnId> keyIds(Table table) {
    return table.keyColumns().stream().map(Column::id).toList();
  }

  static boolean isKept(Expr value, Column old) {
    return value.equals(old.reference())
        || value.equals(old.generated())
        || (value instanceof Expr.Cast cast
            && keepsValues(cast.operand().type(), cast.type())
            && isKept(cast.operand(), old));
  }

  private static boolean keepsValues(Type from, Type to) {
    if (from.isArray() && to.isArray() && from.scalar().isEnum()) {
      return keepsValues(from.scalar(), to.scalar());
    }
    if (from.isEnum()
        && to.isEnum()
        && !Set.copyOf(to.asEnum().labels()).containsAll(from.asEnum().labels())) {
      return false;
    }
    return (from.isInteger() && to.isInteger()) || Conversions.widens(from, to);
  }
}
