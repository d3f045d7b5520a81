package io.anabranch.model.change;

import io.anabranch.base.Shared;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a branch sees of one version of production's tables, before its own edits.
 *
 * @param values for each masked column, what stands for it, over its table's real row
 * @param withheld the tables of which it sees no row, since their keys would need a mask
 */
@Shared
public record Masking(Map<TableId, Map<ColumnId, Expr>> values, Set<TableId> withheld) {
  public static final Masking NONE = new Masking(Map.of(), Set.of());

  public Map<ColumnId, Expr> of(TableId table) {
    return values.getOrDefault(table, Map.of());
  }

  /** Puts the masks before a mapping of a table's rows, unless that makes it too large. */
  public Optional<RowMapping> before(TableId table, RowMapping later) {
    return of(table).isEmpty() ? Optional.of(later) : later.over(later.from(), of(table));
  }

  public static boolean isIn(RowMapping mapping) {
    return mapping.values().stream().anyMatch(MaskCalls::isIn);
  }
}
