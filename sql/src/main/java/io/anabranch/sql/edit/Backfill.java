package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sets the values that one statement gives to the rows that exist. Every USING reads the row as it
 * was before the statement, and the columns that it has added so far.
 */
final class Backfill {
  private final TableDraft table;
  private final EditContext context;
  private final List<Column> readable;
  private final Map<ColumnId, Expr> readableValues;

  Backfill(TableDraft table, EditContext context) {
    this.table = table;
    this.context = context;
    this.readable = new ArrayList<>(table.columns);
    this.readableValues = new HashMap<>(table.values);
  }

  /** Returns whether a column still has the type that it had before the statement. */
  boolean canRead(Column column) {
    return readable.stream().map(Column::reference).anyMatch(column.reference()::equals);
  }

  /** Lets later actions read a new column. */
  void reveal(Column column) {
    readable.add(column);
    readableValues.put(column.id(), Objects.requireNonNull(table.values.get(column.id())));
  }

  /** Converts a column to its new type, and returns the conversion. */
  Expr convert(Column old, Column column, @Nullable Term using) {
    Expr source = using == null ? old.reference() : binder().bindOpen(using);
    if (!Typing.canAssign(source.type(), column.type())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "%scolumn \"%s\" cannot be cast automatically to type %s"
              .formatted(
                  using == null ? "" : "result of USING clause for ",
                  column.name(),
                  column.type().sqlName()),
          null,
          "You might need to specify \"USING %s::%s\"."
              .formatted(Names.quote(column.name()), column.type().sqlName()));
    }
    Expr conversion = Binder.assign(source, column);
    fill(column, conversion);
    return conversion;
  }

  void fill(Column column, Term using) {
    fill(column, binder().assign(using, column));
  }

  void fill(Column column, Expr value) {
    if (table.origin == null) {
      return;
    }
    // Two columns filled at random by one statement must not get the same values.
    long seed = new SplittableRandom(context.seed() + column.id().value()).nextLong();
    Expr overOrigin =
        RowMapping.bounded(
            Exprs.substitute(Exprs.readLiterals(value, context.environment()), readableValues));
    Expr pinned =
        Exprs.pin(overOrigin, context.environment(), seed, table.origin.layout().keyReferences());
    if (Exprs.columns(pinned).isEmpty()) {
      // What would fail on every row fails now, even if the table is empty.
      Evaluator.constant(pinned, List.of(), context.environment());
    }
    table.values.put(column.id(), pinned);
  }

  private Binder binder() {
    return new Binder(Scope.of(readable, table.name), Parameters.none());
  }
}
