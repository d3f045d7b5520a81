package io.anabranch.sql.parse;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.stream.IntStream;

/** Reads GROUP BY, and writes it out as grouping sets. */
record GroupParser(Tokens in, TermParser terms) {
  private static final int MOST_SETS = 4096;

  List<List<Term>> sets() {
    boolean distinct = !in.accept("all") && in.accept("distinct");
    List<List<Term>> sets = product(in.list(this::element));
    if (distinct && sets.size() > 1) {
      throw SqlException.unsupported("GROUP BY DISTINCT with grouping sets");
    }
    return sets;
  }

  private List<List<Term>> element() {
    if (in.accept("(", ")")) {
      return List.of(List.of());
    }
    if (in.accept("grouping", "sets")) {
      return in.parenthesizedList(this::element).stream().flatMap(List::stream).toList();
    }
    if (!in.at("rollup", "(") && !in.at("cube", "(")) {
      return List.of(keys());
    }
    boolean cube = in.next().is("cube");
    List<List<Term>> units = in.parenthesizedList(this::keys);
    return cube
        ? product(units.stream().map(unit -> List.of(unit, List.<Term>of())).toList())
        : IntStream.rangeClosed(0, units.size())
            .mapToObj(dropped -> joined(units.subList(0, units.size() - dropped)))
            .toList();
  }

  private List<Term> keys() {
    Term term = terms.term();
    return term instanceof Term.Form row && row.kind() == Term.Form.Kind.ROW
        ? row.operands()
        : List.of(term);
  }

  private List<List<Term>> product(List<List<List<Term>>> factors) {
    if (factors.stream().mapToLong(List::size).reduce(1, LongMath::saturatedMultiply) > MOST_SETS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + MOST_SETS + ")");
    }
    return Lists.cartesianProduct(factors).stream().map(this::joined).toList();
  }

  private List<Term> joined(List<List<Term>> units) {
    List<Term> set = units.stream().flatMap(List::stream).toList();
    in.grow(set.size());
    return set;
  }
}
