package io.anabranch.model.schema;

import com.google.common.collect.Lists;
import io.anabranch.model.expr.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The best way to the rows that reference one parent.
 *
 * @param index null for the primary key
 * @param parts its leading parts, as far as they are columns of the foreign key
 * @param exact whether those are all its columns, so that every row on the way is a child
 */
public record ChildPath(@Nullable IndexId index, List<Index.Part> parts, boolean exact) {
  public static ChildPath of(Table child, ForeignKey key) {
    ChildPath best = byPrimaryKey(child, key);
    for (Index index : child.indexes()) {
      ChildPath path = along(index.id(), index.parts(), child, key);
      if (path.parts().size() > best.parts().size() && holdsEveryChild(index, key)) {
        best = path;
      }
    }
    return best;
  }

  public static ChildPath byPrimaryKey(Table child, ForeignKey key) {
    return along(
        null,
        child.keyColumns().stream()
            .map(column -> new Index.Part(column.reference(), false, false))
            .toList(),
        child,
        key);
  }

  private static ChildPath along(
      @Nullable IndexId index, List<Index.Part> all, Table child, ForeignKey key) {
    List<Expr> wanted =
        key.columns().stream().<Expr>map(column -> child.column(column).reference()).toList();
    List<Index.Part> parts = all.stream().takeWhile(part -> wanted.contains(part.value())).toList();
    return new ChildPath(
        index, parts, Lists.transform(parts, Index.Part::value).containsAll(wanted));
  }

  private static boolean holdsEveryChild(Index index, ForeignKey key) {
    return index.predicate() == null
        || (index.predicate() instanceof Expr.Not(Expr.IsNull(Expr.ColumnRef column))
            && key.columns().contains(column.column()));
  }
}
