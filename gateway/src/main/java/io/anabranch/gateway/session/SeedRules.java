package io.anabranch.gateway.session;

import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which INSERTs cannot be edits. */
final class SeedRules {
  private SeedRules() {}

  /** Refuses one whose rows would depend on the branch's. */
  static void requireEdit(Write.Insert insert) {
    if (!VersionGate.allows(7)) {
      throw SeedRowRequests.refusal(
          "INSERT", "The cluster does not use version 7 yet.", "Run: anabranch upgrade finish");
    }
    if (!(insert.rows() instanceof Write.Values(List<List<Term>> rows))) {
      throw refusal("INSERT ... SELECT");
    }
    if (insert.onConflict() != null) {
      throw refusal("ON CONFLICT");
    }
    for (Term value : Iterables.concat(rows)) {
      if (value.contains(Term.Subquery.class::isInstance)) {
        throw refusal("a subquery in an INSERT");
      }
      if (value.calls("nextval")) {
        throw SeedRowRequests.refusal(
            "nextval() in an INSERT",
            "It would give the branch's value.",
            "Make it the column's default.");
      }
    }
  }

  private static SqlException refusal(String construct) {
    return SeedRowRequests.refusal(
        construct,
        "A merge copies no row from a branch, so a migration can only insert the values that it lists.",
        "Use a plain INSERT ... VALUES, or merge the rest and then run it on production.");
  }

  /** Returns the columns that take their value in one row from a counter. */
  static List<Column> drawn(Write.Insert insert, Table table, List<Term> row) {
    List<String> named =
        insert.columns().isEmpty()
            ? table.visibleColumns().stream().map(Column::name).toList()
            : insert.columns();
    List<Column> drawn = new ArrayList<>();
    for (Column column : table.columns()) {
      int place = column.isCounted() ? named.indexOf(column.name()) : -1;
      if (column.isCounted()
          && (place < 0
              || place >= row.size()
              || row.get(place) instanceof Term.Default
              || (insert.overriding() == Write.Overriding.USER_VALUE
                  && column.identity() != null
                  && column.identity().kind() != Column.Identity.Kind.SERIAL))) {
        requirePlainDraw(column);
        drawn.add(column);
      }
    }
    return drawn;
  }

  private static void requirePlainDraw(Column column) {
    Expr value = column.defaultValue();
    while (value instanceof Expr.Cast cast && cast.type().isInteger()) {
      value = cast.operand();
    }
    if (value != null && !(SequenceCalls.is(value) && column.type().isInteger())) {
      throw SeedRowRequests.refusal(
          "an INSERT that leaves out column \"" + column.name() + "\"",
          "Its default computes with nextval().",
          "Give the column a value.");
    }
  }

  /** Refuses to return a value that stands in for one which the swap will draw. */
  static void requireUnreturned(Write.Insert insert, Table table, Set<Column> redrawn) {
    Set<ColumnId> ids = redrawn.stream().map(Column::id).collect(Collectors.toSet());
    for (Column column : table.columns()) {
      boolean standsIn =
          ids.contains(column.id())
              || (column.generated() != null
                  && !Collections.disjoint(ids, Exprs.columns(column.generated())));
      Predicate<Term> shows =
          term ->
              term instanceof Term.Star
                  || (term instanceof Term.Name name
                      && (name.name().equals(column.name())
                          || name.name().equals(insert.table().alias())));
      if (standsIn
          && insert.returning().stream().anyMatch(output -> output.value().contains(shows))) {
        throw SeedRowRequests.ofStandIn(
            "RETURNING \"%s\" of production's table \"%s\"".formatted(column.name(), table.name()));
      }
    }
  }
}
