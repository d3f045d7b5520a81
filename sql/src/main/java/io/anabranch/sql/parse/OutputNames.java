package io.anabranch.sql.parse;

import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The names that PostgreSQL gives to results, and to index expressions, that have no alias. */
public final class OutputNames {
  private OutputNames() {}

  static String of(Term term) {
    return find(term).orElse("?column?");
  }

  /** Returns the name that a term suggests, if it suggests any. */
  public static Optional<String> find(Term term) {
    return own(term)
        .or(() ->
            Optional.ofNullable(
                switch (term) {
                  case Term.Cast cast -> cast.type().name();
                  case Term.Form(var kind, _)
                      when kind == Term.Form.Kind.CASE || kind == Term.Form.Kind.CASE_OF ->
                      "case";
                  default -> null;
                }));
  }

  /** Returns a name that even an enclosing cast or CASE keeps. */
  private static Optional<String> own(Term term) {
    return switch (term) {
      case Term.Name name -> Optional.of(name.name());
      case Term.Field field -> Optional.of(field.name());
      case Term.Call call -> Optional.of(call.name());
      case Term.Window window -> own(window.call());
      case Term.Cast cast -> own(cast.operand());
      case Term.Collate collate -> own(collate.value());
      case Term.Subscript subscript -> own(subscript.array());
      case Term.Slice slice -> own(slice.array());
      case Term.Subquery(var use, Query query) ->
          Optional.of(
              use == Term.Subquery.Use.SCALAR
                  ? firstOf(query)
                  : use.name().toLowerCase(Locale.ROOT));
      case Term.Form(var kind, List<Term> operands) ->
          switch (kind) {
            case CASE, CASE_OF -> own(operands.getLast());
            case ARRAY -> Optional.of("array");
            case ROW -> Optional.of("row");
            default -> Optional.empty();
          };
      default -> Optional.empty();
    };
  }

  private static String firstOf(Query query) {
    Query.Output first = query.outputs().getFirst();
    return first.value() instanceof Term.Star && query.from() instanceof Query.FromQuery inner
        ? inner.columnAliases().stream().findFirst().orElseGet(() -> firstOf(inner.query()))
        : first.name();
  }
}
