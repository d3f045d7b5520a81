package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.Optional;

/**
 * A cast to a narrower integer, or to fewer digits of the same scale, keeps a value's bytes or
 * fails. The shards get it as an exact cast, which they check {@link InPlace}. All that reasons
 * about the change as clients see it gets the plain cast back.
 */
public final class Narrowings {
  private Narrowings() {}

  /**
   * Makes those casts exact, in each table that this spares a copy. One that loses a column is left
   * to be copied, which takes a tenth of the time of purging it.
   */
  public static SchemaChange exact(SchemaChange change) {
    return change.withTables(
        change.tables().stream()
            .map(table -> table instanceof TableChange.Altered altered ? exact(altered) : table)
            .toList());
  }

  private static TableChange.Altered exact(TableChange.Altered change) {
    var exact =
        new TableChange.Altered(
            change.before(), change.after(), change.rows().map(value -> exact(value, change)));
    return keepsColumns(change) && InPlace.of(exact).isPresent() ? exact : change;
  }

  private static boolean keepsColumns(TableChange.Altered change) {
    Table shown = Hidden.strip(change.after());
    return change.before().columns().stream()
        .allMatch(old -> shown.findColumn(old.id()).isPresent());
  }

  /** Branches take a narrowed key for another key, so that stays a copy. */
  private static Expr exact(Expr value, TableChange.Altered change) {
    if (!(value instanceof Expr.Cast cast)
        || !isNumber(cast.type())
        || InPlace.sameBytes(cast).isPresent()) {
      return value;
    }
    var exact = new Expr.ExactCast(cast.type(), cast.operand(), cast.revision(), cast.explicit());
    Optional<ColumnId> column = InPlace.sameBytes(exact);
    return column.isPresent() && !change.rows().from().key().contains(column.get()) ? exact : value;
  }

  private static boolean isNumber(Type type) {
    return type.alias() == null && (type.isInteger() || type.kind() == Type.Kind.NUMERIC);
  }

  /** Undoes {@link #exact}. */
  public static TableChange.Altered plain(TableChange.Altered change) {
    return areIn(change)
        ? new TableChange.Altered(
            change.before(), change.after(), change.rows().map(Narrowings::plain))
        : change;
  }

  private static Expr plain(Expr value) {
    return value instanceof Expr.ExactCast cast && cast.explicit() != null
        ? new Expr.Cast(cast.type(), cast.operand(), cast.explicit(), cast.revision())
        : value;
  }

  static boolean areIn(TableChange.Altered change) {
    return change.rows().values().stream()
        .anyMatch(value -> value instanceof Expr.ExactCast cast && cast.explicit() != null);
  }
}
