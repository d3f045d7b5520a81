package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sets the values that one statement gives to the rows that exist. Every USING reads the row as it
 * was before the statement, and the columns that it has added so far.
 */
final class Backfill {
  private final TableDraft table;
  private final EditContext context;
  private final Binder.Enums enums;
  private final List<Column> readable;
  private final Map<ColumnId, Expr> readableVersions;

  Backfill(TableDraft table, SchemaDraft schema) {
    this.table = table;
    this.context = schema.context();
    this.enums = schema.types();
    this.readable = new ArrayList<>(table.columns);
    this.readableVersions = new HashMap<>(table.lineage.latest());
  }

  /** Returns whether a column still has the type that it had before the statement. */
  boolean canRead(Column column) {
    return readable.stream().map(Column::reference).anyMatch(column.reference()::equals);
  }

  /** Lets later actions read a new column. */
  void reveal(Column column) {
    readable.add(column);
    readableVersions.put(column.id(), table.lineage.now(column.reference()));
  }

  /** Returns the value that converts a column to its new type. */
  Expr conversion(Column old, Column column, @Nullable Term using) {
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
    return Binder.assign(source, column);
  }

  void fill(Column column, Term using) {
    fill(column, binder().assign(using, column));
  }

  void fill(Column column, Expr value) {
    if (table.origin != null) {
      IntervalTexts.refuseInFill(value, context);
    }
    // No two fills at random may get the same values, be they of one column or of two.
    long seed = new SplittableRandom(context.seed() + table.lineage.size()).nextLong();
    Expr pinned =
        Exprs.pin(
            Exprs.substitute(
                CostlyExpressions.bound(
                    Exprs.readLiterals(RowMapping.bounded(value), context.environment())),
                readableVersions),
            context.environment(),
            new SplittableRandom(seed + column.id().value()).nextLong(),
            table.origin == null ? List.of() : table.origin.layout().keyReferences());
    Expr version = table.lineage.fill(column, pinned);
    if (table.origin != null) {
      Expr net = table.lineage.net(version);
      if (Exprs.columns(net).isEmpty()) {
        // What would fail on every row fails now, even if the table is empty. The value
        // also counts as a constant, since each shard will hold it as one.
        Exprs.constant(net.type(), Evaluator.constant(net, List.of(), context.environment()));
      }
    }
  }

  private Binder binder() {
    return EditScope.binder(readable, table.name, enums);
  }
}
