package io.anabranch.gateway.frontend;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns the literals of a plain statement into parameters, so that clients which write values into
 * the text share a cached plan too, here and on the shards.
 *
 * <p>The meaning stays: a number is declared with the type that it had, and a string's type is
 * inferred as a literal's is.
 */
final class Literals {
  /** A statement with more is unlikely to come again in the same shape. */
  private static final int MOST_LITERALS = 100;

  /** A statement without its literals, and those as text parameters. */
  record Lifted(Statement statement, List<@Nullable Type> types, List<byte @Nullable []> values) {}

  private final Schema schema;
  private final List<@Nullable Type> types = new ArrayList<>();
  private final List<byte @Nullable []> values = new ArrayList<>();

  private Literals(Schema schema) {
    this.schema = schema;
  }

  static Optional<Lifted> lift(Statement statement, Schema schema) {
    Literals literals = new Literals(schema);
    Statement lifted = literals.statement(statement);
    return literals.values.isEmpty() || literals.values.size() > MOST_LITERALS
        ? Optional.empty()
        : Optional.of(new Lifted(lifted, literals.types, literals.values));
  }

  private Statement statement(Statement statement) {
    return switch (statement) {
      case Write.Insert insert
          when insert.rows() instanceof Write.Values rows && rows.rows().size() <= MOST_LITERALS ->
          new Write.Insert(
              insert.table(),
              insert.columns(),
              insert.overriding(),
              new Write.Values(rows.rows().stream().map(this::terms).toList()),
              insert.onConflict(),
              insert.returning());
      case Write.Update update when update.from() == null ->
          new Write.Update(
              update.table(),
              update.assignments().stream()
                  .map(set -> new Write.Assignment(set.column(), term(set.value())))
                  .toList(),
              null,
              condition(update.table(), update.where()),
              update.returning());
      case Write.Delete delete when delete.using() == null ->
          new Write.Delete(
              delete.table(), null, condition(delete.table(), delete.where()), delete.returning());
      case Query query when query.from() instanceof Query.FromTable table ->
          query.withWhere(condition(table, query.where()));
      default -> statement;
    };
  }

  /**
   * A partial or expression index is chosen by the very literals of a condition, so then they stay.
   */
  private @Nullable Term condition(Query.FromTable from, @Nullable Term where) {
    boolean plainIndexes =
        schema
            .findAnswering(from.name().name())
            .filter(table ->
                table.indexes().stream()
                    .allMatch(index ->
                        index.predicate() == null
                            && index.parts().stream()
                                .allMatch(part -> part.value() instanceof Expr.ColumnRef)))
            .isPresent();
    return where != null && plainIndexes ? term(where) : where;
  }

  private Term term(Term term) {
    return switch (term) {
      case Term.Numeral numeral ->
          parameter(Exprs.number(numeral.digits()).type(), numeral.digits());
      case Term.Text text -> parameter(null, text.value());
      case Term.Cast cast when !cast.type().array() ->
          new Term.Cast(term(cast.operand()), cast.type());
      case Term.Operator operator ->
          new Term.Operator(operator.symbol(), terms(operator.operands()));
      case Term.Form form
          when form.kind() == Term.Form.Kind.AND
              || form.kind() == Term.Form.Kind.OR
              || form.kind() == Term.Form.Kind.IN ->
          new Term.Form(form.kind(), terms(form.operands()));
      default -> term;
    };
  }

  private List<Term> terms(List<Term> terms) {
    List<Term> lifted = new ArrayList<>(terms.size());
    for (Term term : terms) {
      lifted.add(term(term));
    }
    return lifted;
  }

  private Term parameter(@Nullable Type type, String text) {
    types.add(type);
    values.add(text.getBytes(StandardCharsets.UTF_8));
    return new Term.Parameter(values.size() - 1);
  }
}
