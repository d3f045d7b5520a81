package io.anabranch.query.bind;

import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.QueryLimits;
import io.anabranch.query.run.RowOrder;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A select list or a RETURNING list, followed by any sort keys that are not in it. */
public final class Outputs {
  private final List<ResultColumn> columns = new ArrayList<>();
  private final List<Expr> values = new ArrayList<>();
  private final Binder binder;
  private final Positions positions;
  private final Map<Term, Integer> written = new HashMap<>();

  /**
   * Binds the list. A bare literal or untyped parameter takes the type that the hints have at its
   * place.
   */
  public Outputs(List<Query.Output> outputs, Names names, Binder binder, List<Type> hints) {
    this(outputs, names, binder, hints, () -> {});
  }

  /**
   * A parameter takes its type from the first mention that gives it one, so the order of binding
   * must be PostgreSQL's: the list, then the later clauses, and then the list's bare parameters.
   */
  public Outputs(
      List<Query.Output> outputs,
      Names names,
      Binder binder,
      List<Type> hints,
      Runnable laterClauses) {
    this.binder = binder;
    this.positions = names.binding().positions();
    Map<Integer, Term> bareParameters = new TreeMap<>();
    for (int item = 0; item < outputs.size(); item++) {
      Query.Output output = outputs.get(item);
      Term term =
          names.isOutermost() && hints.isEmpty()
              ? GatewayTerms.shown(output.value())
              : output.value();
      if (term instanceof Term.Star star) {
        for (Names.Attribute attribute :
            Iterables.filter(names.expand(star), each -> !each.hidden())) {
          columns.add(attribute.column().within(item));
          values.add(attribute.value());
        }
        continue;
      }
      if (term instanceof Term.Parameter && binder.isUntyped(term)) {
        bareParameters.put(values.size(), term);
      }
      Expr value =
          bareParameters.containsKey(values.size()) ? Exprs.NULL : bind(term, values.size(), hints);
      ResultColumn.Origin origin =
          term instanceof Term.Name name
              ? names.find(name).map(attribute -> attribute.column().origin()).orElse(null)
              : null;
      written.putIfAbsent(term, values.size());
      columns.add(new ResultColumn(output.name(), value.type(), origin).placedAt(item));
      values.add(value);
    }
    laterClauses.run();
    bareParameters.forEach((position, term) -> bindParameter(term, position, hints));
    if (columns.size() > QueryLimits.RESULT_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "target lists can have at most " + QueryLimits.RESULT_COLUMNS + " entries");
    }
  }

  private Expr bind(Term term, int position, List<Type> hints) {
    return binder.isUntyped(term) && position < hints.size()
        ? binder.bindAs(term, hints.get(position).unlimited(), "SELECT")
        : binder.bind(term);
  }

  /** A value that another mention has read as a date must not be stored as a timestamp. */
  private void bindParameter(Term term, int position, List<Type> hints) {
    Expr value = bind(term, position, hints);
    Type type = value.type();
    Type wanted = position < hints.size() ? hints.get(position) : type;
    if (type.kind() != wanted.kind()
        && !(type.isText() && wanted.isText())
        && !(type.isInteger() && wanted.isInteger())) {
      throw Parameters.inconsistent(((Term.Parameter) term).index());
    }
    ResultColumn column = columns.get(position);
    values.set(position, value);
    columns.set(position, new ResultColumn(column.name(), type, null, column.place()));
  }

  public List<ResultColumn> columns() {
    return columns;
  }

  public List<Expr> values() {
    return values;
  }

  public List<Type> types() {
    return values.stream().map(Expr::type).toList();
  }

  RowOrder order(List<Query.SortKey> keys) {
    return new RowOrder(
        keys.stream()
            .map(key -> {
              int column = find(key.value(), "ORDER BY").orElseGet(() -> place(key.value()));
              return new RowOrder.Key(
                  column,
                  Typing.requireComparable(values.get(column).type()),
                  key.descending(),
                  key.nullsFirst());
            })
            .toList());
  }

  /** Finds the result column that a term names by its number or name. */
  OptionalInt find(Term term, String clause) {
    if (term instanceof Term.Numeral(String digits) && digits.matches("-?\\d{1,9}")) {
      int position = Integer.parseInt(digits);
      if (position < 1 || position > columns.size()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            clause + " position " + position + " is not in select list");
      }
      positions.notePicked(List.of(columns.get(position - 1)), columns);
      return OptionalInt.of(position - 1);
    }
    if (term instanceof Term.Numeral || term instanceof Term.Text || term instanceof Term.Null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
    }
    int[] matches =
        IntStream.range(0, columns.size())
            .filter(i -> term.equals(new Term.Name(null, columns.get(i).name())))
            .toArray();
    if (IntStream.of(matches).mapToObj(values::get).distinct().count() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          clause + " \"" + columns.get(matches[0]).name() + "\" is ambiguous");
    }
    return IntStream.of(matches).findFirst();
  }

  /** A key that repeats an output is that output, even if each would give another value. */
  private int place(Term term) {
    return written.computeIfAbsent(term, _ -> place(binder.bind(term)));
  }

  private int place(Expr value) {
    if (!values.contains(value)) {
      values.add(value);
    }
    return values.indexOf(value);
  }
}
