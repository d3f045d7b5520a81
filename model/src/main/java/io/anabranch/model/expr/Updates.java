package io.anabranch.model.expr;

import io.anabranch.model.schema.ColumnId;
import java.util.List;
import java.util.Optional;

/** Takes apart the values that migrations' updates give. */
public final class Updates {
  private Updates() {}

  /** Returns the update that a value is, inside whatever fixes its time, its seed or its cost. */
  public static Optional<Expr.Updated> find(Expr value) {
    return switch (value) {
      case Expr.Updated update -> Optional.of(update);
      case Expr.Pinned pinned -> find(pinned.operand());
      case Expr.Seeded seeded -> find(seeded.operand());
      case Expr.Bounded bounded -> find(bounded.operand());
      case Expr.OnError onError -> find(onError.attempt());
      default -> Optional.empty();
    };
  }

  public static boolean anyIn(Expr value) {
    return Exprs.walk(value).anyMatch(Expr.Updated.class::isInstance);
  }

  /** Returns a part of an update with these in the place of its inputs. */
  public static Expr opened(Expr part, List<? extends Expr> inputs) {
    return Exprs.rewrite(
        part, node -> node instanceof Expr.Input input ? inputs.get(input.index()) : node);
  }

  /** Returns an expression that reads, for each column, the input at its place in the list. */
  public static Expr closed(Expr part, List<ColumnId> inputs) {
    return Exprs.rewrite(
        part,
        node ->
            node instanceof Expr.ColumnRef column
                ? new Expr.Input(column.type(), inputs.indexOf(column.column()))
                : node);
  }
}
