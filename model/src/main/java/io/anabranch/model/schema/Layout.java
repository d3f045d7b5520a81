package io.anabranch.model.schema;

import io.anabranch.base.Shared;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What decides a stored row's bytes: its fields in order, and which of them form the key.
 *
 * @param keyTakesNull true if the key is made with {@link RowIds}, so that its shard key may be
 *     NULL; otherwise null
 */
@Shared
public record Layout(List<Field> fields, List<ColumnId> key, @Nullable Boolean keyTakesNull) {
  public Layout(List<Field> fields, List<ColumnId> key) {
    this(fields, key, null);
  }

  /** One stored column. */
  public record Field(ColumnId id, Type type) {
    public Expr.ColumnRef reference() {
      return new Expr.ColumnRef(type, id);
    }
  }

  public Optional<Field> findField(ColumnId id) {
    return fields.stream().filter(field -> field.id().equals(id)).findFirst();
  }

  /** Returns the layout of rows that have only the key's fields, in the key's order. */
  public Layout keyOnly() {
    return new Layout(
        key.stream().map(id -> findField(id).orElseThrow()).toList(), key, keyTakesNull);
  }

  /** Returns the references to the key's columns. */
  public List<Expr> keyReferences() {
    return key.stream().<Expr>map(id -> findField(id).orElseThrow().reference()).toList();
  }
}
