package io.anabranch.sql.syntax;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.anabranch.model.row.LockMode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query. TABLE and VALUES are {@code SELECT * FROM} them.
 *
 * @param groupBy the grouping sets, of which a plain GROUP BY has one
 */
public record Query(
    List<Common> with,
    boolean distinct,
    List<Term> distinctOn,
    List<Output> outputs,
    @Nullable Source from,
    @Nullable Term where,
    List<List<Term>> groupBy,
    @Nullable Term having,
    List<NamedWindow> windows,
    List<Union> unions,
    List<SortKey> orderBy,
    @Nullable Term limit,
    @Nullable Term offset,
    @Nullable LockClause locking)
    implements Statement {
  /** The alias of a query in parentheses that has none. */
  public static final String UNNAMED = "unnamed_subquery";

  /** Returns {@code SELECT * FROM} the source. */
  public static Query allOf(Source source) {
    return of(List.of(new Output(new Term.Star(null), "*")), source);
  }

  /** Returns a query with no clause but {@code FROM}. */
  public static Query of(List<Output> outputs, Source source) {
    return new Query(
        List.of(), false, List.of(), outputs, source, null, List.of(), null, List.of(), List.of(),
        List.of(), null, null, null);
  }

  /** Returns the query inside, if this one is nothing but that in parentheses. */
  public Query withoutParentheses() {
    return from instanceof FromQuery inner
            && equals(allOf(new FromQuery(inner.query(), false, UNNAMED, List.of())))
        ? inner.query().withoutParentheses()
        : this;
  }

  /** Returns what stands before the first UNION. */
  public Query firstPart() {
    return combinedWith(List.of());
  }

  /** Returns its first part, followed by these. */
  public Query combinedWith(List<Union> others) {
    return new Query(
        List.of(),
        distinct,
        distinctOn,
        outputs,
        from,
        where,
        groupBy,
        having,
        windows,
        List.copyOf(others),
        List.of(),
        null,
        null,
        locking);
  }

  /** Returns the terms that are computed after its groups are formed. */
  public Stream<Term> resultTerms() {
    return Streams.concat(
        distinctOn.stream(),
        outputs.stream().map(Output::value),
        orderBy.stream().map(SortKey::value),
        windows.stream().flatMap(named -> named.window().terms()));
  }

  @Override
  public boolean writes() {
    return with.stream().anyMatch(common -> common.body().writes());
  }

  public Query withWhere(@Nullable Term condition) {
    return changed(outputs, condition);
  }

  public Query withOutputs(List<Output> others) {
    return changed(others, where);
  }

  private Query changed(List<Output> others, @Nullable Term condition) {
    return new Query(
        with,
        distinct,
        distinctOn,
        others,
        from,
        condition,
        groupBy,
        having,
        windows,
        unions,
        orderBy,
        limit,
        offset,
        locking);
  }

  /**
   * An item of a select list or of RETURNING.
   *
   * @param name the alias, or else the name that PostgreSQL gives such a result
   */
  public record Output(Term value, String name) {}

  /** One key of ORDER BY or of an index, with the default place of NULLs filled in. */
  public record SortKey(Term value, boolean descending, boolean nullsFirst) {}

  /** What a query reads. */
  public sealed interface Source {}

  /** A table or view. The alias is its own name when none is written. */
  public record FromTable(RelationName name, String alias) implements Source {}

  /**
   * A function that returns rows. The alias is its own name when none is written.
   *
   * @param ordinality whether a last column numbers the rows
   */
  public record FromFunction(
      Term.Call call, boolean ordinality, String alias, List<String> columnAliases)
      implements Source {}

  /** FOR UPDATE or a weaker lock. */
  public record Locking(LockMode strength, Patience patience) {
    /** What it does at a row that is locked already, from the most patient. */
    public enum Patience {
      WAIT,
      SKIP_LOCKED,
      NOWAIT
    }

    /** Returns what two clauses mean together: the stronger lock, with the less patience. */
    public Locking and(Locking other) {
      return new Locking(
          Comparators.max(strength, other.strength), Comparators.max(patience, other.patience));
    }
  }

  /** A locking clause, of the items of FROM that it names, or of all if it names none. */
  public record LockClause(Locking mode, List<String> tables) {}

  /** One window of the WINDOW clause. */
  public record NamedWindow(String name, WindowSpec window) {}

  /** One query or write of WITH. */
  public record Common(
      String name, List<String> columns, boolean recursive, boolean materialized, Statement body) {}

  /** The ways to combine the rows of two queries. */
  public enum SetKind {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Which sides of a join keep their rows that have no match. */
  public enum JoinSide {
    INNER,
    LEFT,
    RIGHT,
    FULL;

    public boolean keepsLeft() {
      return this == LEFT || this == FULL;
    }

    public boolean keepsRight() {
      return this == RIGHT || this == FULL;
    }
  }

  /**
   * A further query, combined with all before it, before the first one's ORDER BY and LIMIT apply.
   */
  public record Union(SetKind kind, boolean all, Query query) {}

  /** A query in FROM. A lateral one may read the items before it. */
  public record FromQuery(Query query, boolean lateral, String alias, List<String> columnAliases)
      implements Source {}

  /** The rows of VALUES, whose columns are column1, column2 and so on. */
  public record FromValues(List<List<Term>> rows) implements Source {}

  /** A join. A comma or CROSS JOIN has neither ON nor USING. */
  public record Join(
      Source left,
      Source right,
      JoinSide side,
      boolean natural,
      @Nullable Term on,
      List<String> using)
      implements Source {
    public static Join cross(Source left, Source right) {
      return new Join(left, right, JoinSide.INNER, false, null, List.of());
    }
  }
}
