package io.anabranch.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query. TABLE and VALUES are {@code SELECT * FROM} them. Joins, subqueries and unions are read
 * for the sake of the system catalogs.
 */
public record Query(
    List<Common> with,
    boolean distinct,
    List<Term> distinctOn,
    List<Output> outputs,
    @Nullable Source from,
    @Nullable Term where,
    List<Term> groupBy,
    @Nullable Term having,
    List<Union> unions,
    List<SortKey> orderBy,
    @Nullable Term limit,
    @Nullable Term offset,
    @Nullable Locking locking)
    implements Statement {
  /** The alias of a query in parentheses that has none. */
  public static final String UNNAMED = "unnamed_subquery";

  /** Returns {@code SELECT * FROM} the source. */
  public static Query allOf(Source source) {
    return new Query(
        List.of(),
        false,
        List.of(),
        List.of(new Output(new Term.Star(null), "*")),
        source,
        null,
        List.of(),
        null,
        List.of(),
        List.of(),
        null,
        null,
        null);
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
    return new Query(
        List.of(),
        distinct,
        distinctOn,
        outputs,
        from,
        where,
        groupBy,
        having,
        List.of(),
        List.of(),
        null,
        null,
        locking);
  }

  public Query withOutputs(List<Output> others) {
    return new Query(
        with,
        distinct,
        distinctOn,
        others,
        from,
        where,
        groupBy,
        having,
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

  /** FOR UPDATE or a weaker lock, by what it does at a row that is locked already. */
  public enum Locking {
    WAIT,
    NOWAIT,
    SKIP_LOCKED
  }

  /** One query of WITH. */
  public record Common(String name, List<String> columns, Query query) {}

  /** A further query, whose rows are added before the first one's ORDER BY and LIMIT apply. */
  public record Union(boolean all, Query query) {}

  /** A query in FROM. A lateral one may read the items before it. */
  public record FromQuery(Query query, boolean lateral, String alias, List<String> columnAliases)
      implements Source {}

  /** The rows of VALUES, whose columns are column1, column2 and so on. */
  public record FromValues(List<List<Term>> rows) implements Source {}

  /** An inner or left join. A comma or CROSS JOIN has neither ON nor USING. */
  public record Join(
      Source left, Source right, boolean leftOuter, @Nullable Term on, List<String> using)
      implements Source {}
}
