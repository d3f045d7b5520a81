package io.anabranch.query.place;

import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowOrder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Plans the work that shards do. Expressions name a table's columns as it stores them. */
public interface Shards {
  /**
   * A page of values of a table's rows.
   *
   * @param columns the variables that get the values
   * @param outermost whether its rows are those of the statement, one for one
   */
  record Select(
      AccessPath path,
      List<Expr> values,
      List<Expr.Parameter> columns,
      RowOrder order,
      Paging paging,
      Optional<Node.Locking> locking,
      boolean outermost) {}

  Step select(Select select);

  /** Gives a group's keys and the states of its aggregates, any number of times for each group. */
  Step summarize(AccessPath path, List<Expr> keys, List<Aggregate> aggregates);

  Relation lock(Node.Lock lock, Input input);

  /** Notes a variable that copies a column, or that stands for a join's key. */
  void noteSource(Definition definition);

  /** Notes that some of a row's variables may be NULL while the others keep their values. */
  void noteSubtotals();

  /** Notes that a read may begin after the first row has been sent, or more than once. */
  void readsAgainOrLate();

  /** Has the statement do something before it writes. */
  void beforeWrites(Consumer<Execution> read);
}
