package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayText;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Term.Form.Kind;
import io.anabranch.sql.syntax.TypeName;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes comparisons of rows, and with arrays, out as comparisons of single values. */
public final class Expansions {
  private static final int MAX_ROW_FIELDS = 32;

  private Expansions() {}

  public static boolean isRow(Term term) {
    return term instanceof Term.Form form && form.kind() == Kind.ROW;
  }

  /** Returns a row's fields, or else the one value. */
  static List<Term> fields(Term term) {
    return isRow(term) ? term.children() : List.of(term);
  }

  /** Returns the fields that {@link #rowComparison} mentions more than once. */
  static List<Term> repeatedFields(Term.Operator operator) {
    return operator.symbol().equals("=") || operator.symbol().equals("<>")
        ? List.of()
        : operator.operands().stream()
            .map(Expansions::fields)
            .flatMap(row -> row.stream().limit(row.size() - 1))
            .toList();
  }

  /** Writes {@code CASE value WHEN} with a condition in each branch. */
  public static Term searchedCase(Term.Form form) {
    List<Term> terms = form.operands();
    return new Term.Form(
        Kind.CASE,
        IntStream.range(1, terms.size())
            .mapToObj(i ->
                i % 2 == 1 && i < terms.size() - 1
                    ? compare("=", terms.getFirst(), terms.get(i))
                    : terms.get(i))
            .toList());
  }

  /** As in PostgreSQL, the row is computed anew for each of the list. */
  static Term rowMembership(List<Term> terms) {
    return each("=", terms.getFirst(), terms.subList(1, terms.size()), Kind.OR);
  }

  static Term rowComparison(Term.Operator operator) {
    List<Term> left = operator.operands().getFirst().children();
    List<Term> right = operator.operands().getLast().children();
    if (operator.operands().size() != 2
        || !isRow(operator.operands().getLast())
        || left.size() > MAX_ROW_FIELDS
        || Stream.concat(left.stream(), right.stream())
            .anyMatch(field -> field.contains(Expansions::isRow))) {
      throw SqlException.unsupported("this use of a row value");
    }
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    String symbol = operator.symbol();
    return switch (symbol) {
      case "=", "<>" ->
          new Term.Form(
              symbol.equals("=") ? Kind.AND : Kind.OR,
              IntStream.range(0, left.size())
                  .mapToObj(i -> compare(symbol, left.get(i), right.get(i)))
                  .toList());
      case "<", "<=", ">", ">=" -> ordered(symbol, left, right);
      default -> throw SqlException.unsupported("the operator " + symbol + " on rows");
    };
  }

  /** The result starts with a bound on the first field, which an index can use. */
  private static Term ordered(String symbol, List<Term> left, List<Term> right) {

    Term result = compare(symbol, left.getLast(), right.getLast());
    String strict = symbol.substring(0, 1);
    for (int i = left.size() - 2; i >= 0; i--) {
      Term decided = compare(strict, left.get(i), right.get(i));
      Term tied = new Term.Form(Kind.AND, List.of(compare("=", left.get(i), right.get(i)), result));
      result = new Term.Form(Kind.OR, List.of(decided, tied));
    }
    return new Term.Form(
        Kind.AND, List.of(compare(strict + "=", left.getFirst(), right.getFirst()), result));
  }

  static Term each(String symbol, Term value, List<Term> others, Kind joined) {

    return new Term.Form(
        joined, others.stream().map(other -> compare(symbol, value, other)).toList());
  }

  /** Returns whether ANY or ALL says no more than IN or NOT IN. */
  static boolean isMembership(Term.Quantified test) {
    return test.symbol().equals(test.all() ? "<>" : "=");
  }

  /** Returns whether ANY or ALL is written out as several comparisons. */
  static boolean repeatsValue(Term.Quantified test) {
    return (isRow(test.value()) || !isMembership(test))
        && isWrittenOut(test.array())
        && elements(test.array()).size() > 1;
  }

  /** Returns whether the text shows an array's elements. */
  public static boolean isWrittenOut(Term array) {
    return array instanceof Term.Cast cast
        ? cast.type().array() && isWrittenOut(cast.operand())
        : array instanceof Term.Text || isConstructor(array);
  }

  static boolean isConstructor(Term term) {
    return term instanceof Term.Form form && form.kind() == Kind.ARRAY;
  }

  public static List<Term> elements(Term array) {
    return switch (array) {
      case Term.Form form when form.kind() == Kind.ARRAY ->
          form.operands().stream()
                  .allMatch(element -> element instanceof Term.Text || element instanceof Term.Null)
              ? cast(form.operands(), new TypeName("text", List.of(), false))
              : form.operands();
      case Term.Text text ->
          ArrayText.parse(text.value()).elements().stream()
              .<Term>map(
                  element -> element == null ? new Term.Null() : new Term.Text((String) element))
              .toList();
      case Term.Cast(Term operand, TypeName type) when type.array() ->
          cast(
              operand instanceof Term.Form form && form.kind() == Kind.ARRAY
                  ? form.operands()
                  : elements(operand),
              type);

      default -> throw new IllegalArgumentException("the array is not written out");
    };
  }

  private static List<Term> cast(List<Term> elements, TypeName type) {
    var single = new TypeName(type.name(), type.modifiers(), false);
    return elements.stream().<Term>map(element -> new Term.Cast(element, single)).toList();
  }

  private static Term compare(String symbol, Term left, Term right) {
    return new Term.Operator(symbol, List.of(left, right));
  }
}
