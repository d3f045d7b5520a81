package io.anabranch.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes rows. */
public sealed interface Write extends Statement {
  /**
   * INSERT.
   *
   * @param columns empty when none are listed
   */
  record Insert(
      Query.FromTable table,
      List<String> columns,
      Overriding overriding,
      Rows rows,
      @Nullable OnConflict onConflict,
      List<Query.Output> returning)
      implements OfTable {}

  /** UPDATE. */
  record Update(
      Query.FromTable table,
      List<Assignment> assignments,
      Query.@Nullable Source from,
      @Nullable Term where,
      List<Query.Output> returning)
      implements OfTable {}

  /** DELETE. */
  record Delete(
      Query.FromTable table,
      Query.@Nullable Source using,
      @Nullable Term where,
      List<Query.Output> returning)
      implements OfTable {}

  /** A write to one table. */
  sealed interface OfTable extends Write {
    Query.FromTable table();

    List<Query.Output> returning();
  }

  /** A write after WITH. */
  record With(List<Query.Common> commons, OfTable write) implements Write {}

  /** TRUNCATE. */
  record Truncate(List<RelationName> tables, boolean cascade) implements Write {}

  /** What an INSERT inserts. */
  sealed interface Rows {}

  /** Rows of equal length. DEFAULT VALUES is one empty row. */
  record Values(List<List<Term>> rows) implements Rows {}

  /** The result of a query. */
  record Selected(Query query) implements Rows {}

  /** The OVERRIDING clause for identity columns. */
  enum Overriding {
    NONE,
    SYSTEM_VALUE,
    USER_VALUE
  }

  /** One column of SET. */
  record Assignment(String column, Term value) {}

  /**
   * ON CONFLICT.
   *
   * @param target the columns or expressions of a unique index, or none
   * @param assignments empty for DO NOTHING
   */
  record OnConflict(
      List<Term> target,
      @Nullable Term targetWhere,
      @Nullable String constraint,
      List<Assignment> assignments,
      @Nullable Term where) {}
}
