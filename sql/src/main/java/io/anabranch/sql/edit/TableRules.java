package io.anabranch.sql.edit;

import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a table requires of all its rows. */
final class TableRules {
  /** The primary key, or a unique index. */
  record Key(
      IndexId id, String name, List<Expr> parts, @Nullable Expr predicate, boolean nullsDistinct) {
    Stream<ColumnId> columns() {
      return Stream.concat(parts.stream(), Stream.ofNullable(predicate))
          .flatMap(expr -> Exprs.columns(expr).stream());
    }

    boolean implies(Key other) {
      return id.equals(other.id)
          || (other.parts.containsAll(parts)
              && (other.nullsDistinct || !nullsDistinct)
              && (predicate == null || predicate.equals(other.predicate)));
    }
  }

  private TableRules() {}

  static Stream<Key> keys(Table table) {
    var primary =
        new Key(
            table.primaryKey().id(),
            table.primaryKey().name(),
            table.keyColumns().stream().<Expr>map(Column::reference).toList(),
            null,
            false);
    return Stream.concat(
        Stream.of(primary).filter(key -> !key.parts().isEmpty()),
        table.indexes().stream()
            .filter(Index::unique)
            .map(index ->
                new Key(
                    index.id(),
                    index.name(),
                    parts(index),
                    index.predicate(),
                    index.nullsDistinct())));
  }

  /** Returns the valid checks, and for each index that can fail on a row, one that fails alike. */
  static Stream<Check> checks(Table table) {
    return Stream.concat(
        table.checks().stream().filter(Check::isValid),
        table.indexes().stream()
            .map(index -> new Check(index.id().value(), index.name(), computes(index)))
            .filter(check -> Fallibility.canFail(check.condition())));
  }

  /** Returns whether a table has this key, or an equal one, and it is valid. */
  static boolean enforces(Table table, ForeignKey key) {
    return table.foreignKeys().stream()
        .anyMatch(own -> own.valid() && (own.id() == key.id() || areEqual(own, key)));
  }

  private static boolean areEqual(ForeignKey one, ForeignKey other) {
    return one.columns().equals(other.columns())
        && one.parent().equals(other.parent())
        && one.referenced().equals(other.referenced())
        && one.options().equals(other.options());
  }

  private static Expr computes(Index index) {
    var entry = new Expr.And(parts(index).stream().map(Fallibility::evaluates).toList());
    return new Expr.Case(
        Type.BOOLEAN,
        List.of(new Expr.When(Objects.requireNonNullElse(index.predicate(), Exprs.TRUE), entry)),
        Exprs.TRUE);
  }

  private static List<Expr> parts(Index index) {
    return index.parts().stream().map(Index.Part::value).toList();
  }
}
