package io.anabranch.catalog.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The version of the schema at which a merge or a revert last rewrote each column's values. */
public record ValueAges(Map<ColumnId, Long> rewrittenAt) {
  static final ValueAges NONE = new ValueAges(Map.of());

  /** A dropped column stays listed, since a revert can bring it back. */
  ValueAges then(SchemaChange change, long version) {
    var next = new HashMap<>(rewrittenAt);
    note(change.tables(), version, next);
    if (change.reversal() != null) {
      note(change.reversal().merged(), version, next);
    }
    return new ValueAges(next);
  }

  /** An integer that becomes a numeric is another key, but the same value. */
  private static Expr withoutExactCast(Expr value) {
    return value instanceof Expr.Cast cast
            && cast.operand().type().isInteger()
            && cast.type().equals(Type.NUMERIC)
        ? cast.operand()
        : value;
  }

  private static void note(
      List<? extends TableChange> tables, long version, Map<ColumnId, Long> ages) {
    for (TableChange table : tables) {
      if (table instanceof TableChange.Altered altered) {
        Map<ColumnId, Expr> values = altered.rows().valuesById();
        for (Column old : altered.before().columns()) {
          Expr value = values.get(old.id());
          if (value != null && !KeyAges.isKept(withoutExactCast(value), old)) {
            ages.put(old.id(), version);
          }
        }
      }
    }
  }
}
