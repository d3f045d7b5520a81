package io.anabranch.store;

import io.anabranch.base.Shared;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an ordered tree of keys and values holds. Only roots are written. Every other tree is a pure
 * function of its source, which the store builds and then keeps current in the source's own batch.
 */
public sealed interface TreeDef {
  /**
   * Rows that callers write. A root that is given another layout keeps its stored rows, and its
   * columns are matched by id. The values of a column that is left out are purged in the
   * background.
   *
   * @param added what the rows have in each column that the root lacked until then
   */
  @WireTag(0x215b2e)
  record Root(Layout layout, @Shared @Nullable Map<ColumnId, Expr.Constant> added)
      implements TreeDef {
    public Root(Layout layout) {
      this(layout, null);
    }
  }

  /** A tree computed from another. */
  sealed interface Derived extends TreeDef {
    TreeId source();

    /** Returns the frozen view of the source that this tree is built from once, or null if live. */
    @Nullable FreezeId at();

    /** Returns all that it computes of a source row. */
    default List<Expr> expressions() {
      return switch (this) {
        case Rows rows -> rows.mapping().values();
        case Entries index ->
            Stream.concat(
                    index.parts().stream().map(Index.Part::value),
                    Stream.ofNullable(index.predicate()))
                .toList();
        case Rule rule -> List.of(rule.condition());
      };
    }
  }

  /**
   * Translated rows. A row that cannot be converted is left out and is a misfit. Of rows that
   * collide on a new key, the one with the lowest source key shows and the others are misfits.
   */
  @WireTag(0x2e2062)
  record Rows(TreeId source, @Nullable FreezeId at, RowMapping mapping) implements Derived {}

  /**
   * Index entries of a root or of translated rows: the encoded parts, then the row's key. A row
   * whose expression fails is a misfit, as is each row but the lowest of those that share a unique
   * value.
   */
  @WireTag(0x4dc30c)
  record Entries(
      TreeId source,
      @Nullable FreezeId at,
      @Shared List<Index.Part> parts,
      @Shared @Nullable Expr predicate,
      boolean unique)
      implements Derived {}

  /** Only misfits: the rows for which a condition is false or fails. */
  @WireTag(0x8a06fb)
  record Rule(TreeId source, @Nullable FreezeId at, @Shared Expr condition) implements Derived {}
}
