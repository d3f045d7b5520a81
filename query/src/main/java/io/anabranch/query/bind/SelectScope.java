package io.anabranch.query.bind;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.JoinKind;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scope of a select list, in which window functions and set-returning functions may be called.
 */
final class SelectScope implements Scope {
  private final Scope rows;
  private final Windows windows;

  /** Calls that read alike may each draw their own values, so they are told apart by identity. */
  private final IdentityHashMap<Term, Expr> supplied = new IdentityHashMap<>();

  private final Map<Term, Expr> firstAlike = new HashMap<>();
  private final Optional<Node> multiplier;

  /** Takes the scope of the query's rows, or of its groups. */
  SelectScope(Query query, Names names, Scope rows) {
    this.rows = rows;
    this.windows = new Windows(query.windows(), names, names.binding().binder(rows));
    List<Term> outputs = Lists.transform(query.outputs(), Query.Output::value);
    List<Term.Call> shown =
        setCalls(outputs.stream()).filter(Sets.newIdentityHashSet()::add).toList();
    // A call in ORDER BY is the output's that reads alike, as DISTINCT needs.
    List<Term.Call> calls =
        Node.concat(
            shown,
            setCalls(query.resultTerms())
                .filter(Predicate.not(Set.copyOf(shown)::contains))
                .distinct()
                .toList());
    this.multiplier =
        calls.isEmpty()
            ? Optional.empty()
            : Optional.of(new SetFunctions(names).bindAsValues(calls));
    multiplier.ifPresent(node ->
        Streams.forEachPair(
            calls.stream(),
            node.columns().stream(),
            (call, column) -> {
              supplied.put(call, column);
              firstAlike.putIfAbsent(call, column);
            }));
  }

  @Override
  public Expr column(Term.Name name) {
    return rows.column(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    if (term instanceof Term.Window window) {
      if (window.contains(SetFunctions::returnsRows)) {
        throw SqlException.unsupported("a set-returning function in a window");
      }
      return supplied.computeIfAbsent(window, _ -> windows.bind(window));
    }
    Expr known =
        multiplier.isPresent() && term instanceof Term.Call
            ? supplied.getOrDefault(term, firstAlike.get(term))
            : null;
    return known != null ? known : rows.intercept(term, binder);
  }

  boolean multipliesRows() {
    return multiplier.isPresent();
  }

  /** Returns whether each result depends on one row alone. */
  boolean isPlain() {
    return supplied.isEmpty();
  }

  /** Returns what adds the functions' results to the query's rows. */
  UnaryOperator<Node> steps(UnaryOperator<Expr> overGroups) {
    UnaryOperator<Node> windowed = windows.steps(overGroups);
    return input ->
        multiplier.isEmpty()
            ? windowed.apply(input)
            : new Node.Join(JoinKind.EXPAND, windowed.apply(input), multiplier.get(), List.of());
  }

  private static Stream<Term.Call> setCalls(Stream<Term> terms) {
    return terms
        .flatMap(SelectScope::subterms)
        .filter(SetFunctions::returnsRows)
        .map(Term.Call.class::cast);
  }

  private static Stream<Term> subterms(Term term) {
    return Stream.concat(Stream.of(term), term.children().stream().flatMap(SelectScope::subterms));
  }

  @Override
  public boolean isRunAtOnce() {
    return rows.isRunAtOnce();
  }

  @Override
  public boolean isVolatile(Expr value) {
    return rows.isVolatile(value);
  }

  @Override
  public Expr holding(List<Expr> values, Function<List<Expr>, Expr> form) {
    return rows.holding(values, form);
  }
}
