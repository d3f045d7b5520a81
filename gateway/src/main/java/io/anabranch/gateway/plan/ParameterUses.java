package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Defaults;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Expansions;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a statement does with each parameter. A place counts as {@link Use#OTHER} unless it is
 * known here to depend less on the value's type.
 */
public final class ParameterUses {
  /** What a statement does with a value. Each depends more on its type than the one before. */
  public enum Use {
    /** It is returned, or stored outside any unique key. */
    PASSED_ON,
    TESTED_FOR_EQUALITY,
    OTHER;

    private Use or(Use other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  private final Function<RelationName, Table> tables;
  private final Map<Integer, Use> parameters = new HashMap<>();

  /** What ON CONFLICT does with each column of the row that was not inserted. */
  private final Map<String, Use> excluded = new HashMap<>();

  /** Forms such as BETWEEN share an operand, which must not be walked anew for each mention. */
  private final IdentityHashMap<Term, Use> walked = new IdentityHashMap<>();

  private ParameterUses(Function<RelationName, Table> tables) {
    this.tables = tables;
  }

  /** Returns the last in order of each parameter's uses, in a statement that has been planned. */
  static List<Use> of(Statement statement, int count, Function<RelationName, Table> tables) {
    if (count == 0) {
      return List.of();
    }
    var uses = new ParameterUses(tables);
    uses.statement(statement);
    return IntStream.range(0, count)
        .mapToObj(index -> uses.parameters.getOrDefault(index, Use.OTHER))
        .toList();
  }

  private void statement(Statement statement) {
    switch (statement) {
      case Query query -> query(query, _ -> Use.PASSED_ON);
      case Write.With with -> {
        commons(with.commons());
        statement(with.write());
      }
      case Write.Insert insert -> insert(insert);
      case Write.Update update -> {
        assignments(tables.apply(update.table().name()), update.assignments());
        source(update.from());
        other(update.where());
        returning(update.returning());
      }
      case Write.Delete delete -> {
        source(delete.using());
        other(delete.where());
        returning(delete.returning());
      }
      case SessionStatement.Explain explain -> statement(explain.statement());
      default -> {}
    }
  }

  private void insert(Write.Insert insert) {
    Table table = tables.apply(insert.table().name());
    Write.OnConflict conflict = insert.onConflict();
    if (conflict != null) {
      conflict.target().forEach(this::other);
      other(conflict.targetWhere());
      assignments(table, conflict.assignments());
      other(conflict.where());
    }
    List<Use> targets =
        Defaults.columns(table, insert.columns()).stream()
            .map(column ->
                storing(table, column).or(excluded.getOrDefault(column.name(), Use.PASSED_ON)))
            .toList();
    switch (insert.rows()) {
      case Write.Values values -> {
        for (List<Term> row : values.rows()) {
          IntStream.range(0, row.size()).forEach(i -> term(row.get(i), targets.get(i)));
        }
      }
      case Write.Selected(Query query) -> {
        boolean star = query.outputs().stream().anyMatch(item -> item.value() instanceof Term.Star);
        query(query, item -> star ? Use.OTHER : targets.get(item));
      }
    }
    returning(insert.returning());
  }

  private void assignments(Table table, List<Write.Assignment> assignments) {
    assignments.forEach(each -> term(each.value(), storing(table, table.column(each.column()))));
  }

  private static Use storing(Table table, Column column) {
    boolean unique =
        table.primaryKey().columns().contains(column.id())
            || table.indexes().stream()
                .filter(Index::unique)
                .flatMap(index -> index.parts().stream())
                .anyMatch(part -> Exprs.columns(part.value()).contains(column.id()));
    return unique ? Use.TESTED_FOR_EQUALITY : Use.PASSED_ON;
  }

  private void returning(List<Query.Output> outputs) {
    outputs.forEach(output -> term(output.value(), Use.PASSED_ON));
  }

  private void subquery(Query query) {
    query(query, _ -> Use.OTHER);
  }

  private void query(Query query, IntFunction<Use> useOfItem) {
    List<Term> keys =
        Stream.of(
                query.distinctOn().stream(),
                query.groupBy().stream().flatMap(List::stream),
                query.orderBy().stream().map(Query.SortKey::value))
            .<Term>flatMap(terms -> terms)
            .toList();
    boolean anyCompared =
        query.distinct()
            || !query.unions().isEmpty()
            || keys.stream().anyMatch(Term.Numeral.class::isInstance);
    for (int i = 0; i < query.outputs().size(); i++) {
      Query.Output item = query.outputs().get(i);
      boolean compared = anyCompared || keys.contains(new Term.Name(null, item.name()));
      term(item.value(), compared ? Use.OTHER : useOfItem.apply(i));
    }
    keys.forEach(this::other);
    Stream.of(query.where(), query.having(), query.limit(), query.offset()).forEach(this::other);
    commons(query.with());
    query.windows().forEach(named -> named.window().terms().forEach(this::other));
    query.unions().forEach(union -> subquery(union.query()));
    source(query.from());
  }

  private void commons(List<Query.Common> commons) {
    for (Query.Common common : commons) {
      if (common.body() instanceof Query query) {
        subquery(query);
      } else {
        statement(common.body());
      }
    }
  }

  private void source(Query.@Nullable Source source) {
    switch (source) {
      case null -> {}
      case Query.FromTable _ -> {}
      case Query.FromFunction function -> other(function.call());
      case Query.FromQuery inner -> subquery(inner.query());
      case Query.FromValues values -> values.rows().forEach(row -> row.forEach(this::other));
      case Query.Join join -> {
        source(join.left());
        source(join.right());
        other(join.on());
      }
    }
  }

  private void other(@Nullable Term term) {
    if (term != null) {
      term(term, Use.OTHER);
    }
  }

  private void term(Term term, Use use) {
    Use earlier = walked.get(term);
    if (earlier != null && earlier.compareTo(use) >= 0) {
      return;
    }
    walked.put(term, use);
    switch (term) {
      case Term.Parameter(int index) -> parameters.merge(index, use, Use::or);
      case Term.Name name when "excluded".equals(name.qualifier()) ->
          excluded.merge(name.name(), use, Use::or);
      case Term.Subquery subquery -> subquery(subquery.query());
      case Term.Form form when form.kind() == Term.Form.Kind.CASE_OF ->
          term(Expansions.searchedCase(form), use);

      default -> {
        Use ofOperands = useOfOperands(term, use);
        term.children().forEach(operand -> term(operand, ofOperands));
      }
    }
  }

  private static Use useOfOperands(Term term, Use ofResult) {
    return switch (term) {
      case Term.Operator operator -> comparing(operator.symbol());
      case Term.Quantified quantified -> comparing(quantified.symbol());
      case Term.Call call when call.name().equals("coalesce") -> ofResult;
      case Term.Form form ->
          switch (form.kind()) {
            case IS_NULL -> Use.PASSED_ON;
            case IN, IS_DISTINCT_FROM -> Use.TESTED_FOR_EQUALITY;
            case CASE, ROW, ARRAY -> ofResult;
            default -> Use.OTHER;
          };
      default -> Use.OTHER;
    };
  }

  private static Use comparing(String symbol) {
    return symbol.equals("=") || symbol.equals("<>") ? Use.TESTED_FOR_EQUALITY : Use.OTHER;
  }
}
