package io.anabranch.sql.syntax;

import com.google.common.collect.ImmutableSet;
import io.anabranch.base.SqlException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression as written: no name is resolved and no type known. Equal terms read alike. */
public sealed interface Term {
  /** Returns the terms directly inside this one. */
  default List<Term> children() {
    return List.of();
  }

  /** Returns whether this term, or any inside it, passes the test. */
  default boolean contains(Predicate<Term> test) {
    return test.test(this) || children().stream().anyMatch(child -> child.contains(test));
  }

  default boolean calls(String function) {
    return contains(term -> term instanceof Call call && call.name().equals(function));
  }

  /** NULL. */
  record Null() implements Term {}

  /** TRUE or FALSE. */
  record Truth(boolean value) implements Term {}

  /** A number, with its sign. */
  record Numeral(String digits) implements Term {}

  /** A quoted string, which takes its type from where it is used. */
  record Text(String value) implements Term {}

  /** The word DEFAULT, in VALUES or SET. */
  record Default() implements Term {}

  /** A parameter, counted from 0: $1 has index 0. */
  record Parameter(int index) implements Term {}

  /** A column. */
  record Name(@Nullable String qualifier, String name) implements Term {}

  /** {@code *} or {@code t.*}, as a whole output item. */
  record Star(@Nullable String qualifier) implements Term {}

  /**
   * An operator with one or two operands, by PostgreSQL's symbol: LIKE is {@code ~~}, ILIKE {@code
   * ~~*} and != is {@code <>}.
   */
  record Operator(String symbol, List<Term> operands) implements Term {
    @Override
    public List<Term> children() {
      return operands;
    }
  }

  /**
   * A construct that is spelled with keywords. BETWEEN and the negated forms are written out in
   * these.
   */
  record Form(Kind kind, List<Term> operands) implements Term {
    /** The constructs, each with its operands. */
    public enum Kind {
      /** Two or more conditions. */
      AND,
      /** Two or more conditions. */
      OR,
      NOT,
      IS_NULL,
      IS_TRUE,
      IS_FALSE,
      IS_UNKNOWN,
      IS_DISTINCT_FROM,
      /** A value, then the list. */
      IN,
      /** Pairs of condition and result, then the ELSE result. */
      CASE,
      /** A value, then pairs of what it may equal and result, then the ELSE result. */
      CASE_OF,
      /** A parenthesized list. */
      ROW,
      /** The elements of ARRAY[...]. */
      ARRAY
    }

    @Override
    public List<Term> children() {
      return operands;
    }
  }

  /** {@code value op ANY (array)}, or ALL. */
  record Quantified(String symbol, boolean all, Term value, Term array) implements Term {
    @Override
    public List<Term> children() {
      return List.of(value, array);
    }
  }

  /**
   * A function or aggregate call, without any pg_catalog prefix. Keyword forms are calls too:
   * current_timestamp, current_user, coalesce, extract('year', x), substring, position(text, part),
   * trim as btrim, AT TIME ZONE as timezone(zone, x).
   *
   * @param star whether it is {@code f(*)}, which has no arguments
   */
  record Call(
      String name,
      List<Term> arguments,
      boolean star,
      boolean distinct,
      List<Query.SortKey> orderBy,
      @Nullable Term filter)
      implements Term {
    /** The aggregates whose order is written after them, in WITHIN GROUP. */
    public static final ImmutableSet<String> WITHIN_GROUP =
        ImmutableSet.of("percentile_cont", "percentile_disc", "mode");

    public static final ImmutableSet<String> WITHOUT_PARENTHESES =
        ImmutableSet.of(
            "current_catalog",
            "current_date",
            "current_role",
            "current_schema",
            "current_timestamp",
            "current_user",
            "localtime",
            "localtimestamp",
            "session_user",
            "user");

    public static Call of(String name, List<Term> arguments) {
      return new Call(name, arguments, false, false, List.of(), null);
    }

    @Override
    public List<Term> children() {
      return Stream.of(
              arguments.stream(),
              orderBy.stream().map(Query.SortKey::value),
              Stream.ofNullable(filter))
          .<Term>flatMap(terms -> terms)
          .toList();
    }
  }

  /** An explicit conversion, or a typed literal such as {@code date '2026-01-01'}. */
  record Cast(Term operand, TypeName type) implements Term {
    @Override
    public List<Term> children() {
      return List.of(operand);
    }
  }

  /**
   * A query used as a value. It is not among the children. {@code x IN (query)} is {@code x = ANY
   * (ARRAY(query))}.
   */
  record Subquery(Use use, Query query) implements Term {
    /** What is taken from the query's rows. */
    public enum Use {
      SCALAR,
      EXISTS,
      ARRAY,
      /** The rows after IN, ANY or ALL, which need not all be read. */
      ROWS
    }

    /** Returns whether it gives many values, as ANY and ALL need. */
    public boolean isList() {
      return use == Use.ARRAY || use == Use.ROWS;
    }
  }

  /** {@code array[index]}. */
  record Subscript(Term array, Term index) implements Term {
    @Override
    public List<Term> children() {
      return List.of(array, index);
    }
  }

  /** {@code array[from:to]}. A bound that is left out is the least or the greatest integer. */
  record Slice(Term array, Term from, Term to) implements Term {
    @Override
    public List<Term> children() {
      return List.of(array, from, to);
    }
  }

  /** {@code (value).name}. */
  record Field(Term value, String name) implements Term {
    @Override
    public List<Term> children() {
      return List.of(value);
    }
  }

  /**
   * A call with OVER. The call is not among the children, since it is no aggregate of the query.
   */
  record Window(Call call, WindowSpec over) implements Term {
    @Override
    public List<Term> children() {
      return Stream.concat(call.children().stream(), over.terms()).toList();
    }
  }

  /** {@code value COLLATE name}. */
  record Collate(Term value, String collation) implements Term {
    /** Refuses a collation that does not sort by bytes, as all text here does. */
    public static void requireByteOrder(String collation) {
      if (!List.of("C", "POSIX", "default", "ucs_basic").contains(collation)) {
        throw SqlException.unsupported("the collation " + collation);
      }
    }

    @Override
    public List<Term> children() {
      return List.of(value);
    }
  }
}
