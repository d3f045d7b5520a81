package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads INSERT, UPDATE, DELETE and TRUNCATE, each after its first word. */
final class WriteParser {
  private final Tokens in;
  private final TermParser terms;
  private final QueryParser queries;

  WriteParser(Tokens in) {
    this.in = in;
    this.terms = new TermParser(in);
    this.queries = new QueryParser(in);
  }

  /** Reads an INSERT, an UPDATE or a DELETE from its first word on. */
  Write.OfTable write() {
    return switch (in.next().value()) {
      case "insert" -> insert();
      case "update" -> update();
      default -> delete();
    };
  }

  Write.OfTable insert() {
    in.expect("into");
    RelationName name = in.relation();
    var table = new Query.FromTable(name, in.accept("as") ? in.name() : name.name());
    List<String> columns =
        in.at("(", "select") || in.at("(", "with") || in.at("(", "values", "(") || in.at("(", "(")
            ? List.of()
            : in.optionalNames();
    return new Write.Insert(
        table,
        columns,
        overriding(),
        rows(),
        in.accept("on", "conflict") ? onConflict() : null,
        returning());
  }

  private Write.Overriding overriding() {
    if (in.accept("overriding", "system", "value")) {
      return Write.Overriding.SYSTEM_VALUE;
    }
    return in.accept("overriding", "user", "value")
        ? Write.Overriding.USER_VALUE
        : Write.Overriding.NONE;
  }

  private Write.Rows rows() {
    if (in.accept("default", "values")) {
      return new Write.Values(List.of(List.of()));
    }
    if (in.accept("values")) {
      var values = new Write.Values(queries.rows());
      if (in.atAny("union", "intersect", "except", "order", "limit", "offset", "fetch")) {
        throw SqlException.unsupported(
            "an INSERT of a longer query that starts with VALUES, without parentheses around it,");
      }
      return values;
    }
    Query query = queries.query();
    return query.from() instanceof Query.FromValues values && query.equals(Query.allOf(values))
        ? new Write.Values(values.rows())
        : new Write.Selected(query);
  }

  private Write.OnConflict onConflict() {
    String constraint = in.accept("on", "constraint") ? in.name() : null;
    List<Term> target =
        constraint == null && in.at("(") ? in.parenthesizedList(terms::term) : List.of();
    Term targetWhere = target.isEmpty() ? null : terms.termAfter("where");
    in.expect("do");
    if (in.accept("nothing")) {
      return new Write.OnConflict(target, targetWhere, constraint, List.of(), null);
    }
    in.expect("update");
    if (constraint == null && target.isEmpty()) {
      throw Tokens.syntaxError(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    return new Write.OnConflict(target, targetWhere, constraint, assignments(), where());
  }

  Write.OfTable update() {
    Query.FromTable table = target();
    List<Write.Assignment> assignments = assignments();

    return new Write.Update(
        table, assignments, in.accept("from") ? queries.sources() : null, where(), returning());
  }

  Write.OfTable delete() {
    in.expect("from");
    Query.FromTable table = target();

    return new Write.Delete(
        table, in.accept("using") ? queries.sources() : null, where(), returning());
  }

  Write truncate() {
    in.accept("table");
    List<RelationName> tables =
        in.list(() -> {
          in.accept("only");
          return in.relation();
        });
    in.refuse("RESTART IDENTITY");
    in.accept("continue", "identity");
    return new Write.Truncate(tables, in.cascade());
  }

  private Query.FromTable target() {
    in.accept("only");
    RelationName name = in.relation();
    return new Query.FromTable(name, in.at("set") ? name.name() : queries.alias(name.name()));
  }

  private List<Write.Assignment> assignments() {
    in.expect("set");
    return in.list(this::assignment).stream().flatMap(List::stream).toList();
  }

  private List<Write.Assignment> assignment() {
    if (!in.at("(")) {
      String column = in.name();
      if (in.atAny("[", ".")) {
        throw SqlException.unsupported("assigning to part of a column");
      }
      in.expect("=");
      return List.of(new Write.Assignment(column, terms.term()));
    }
    List<String> columns = in.optionalNames();
    in.expect("=");
    if (!(terms.term() instanceof Term.Form(var kind, List<Term> values)
        && kind == Term.Form.Kind.ROW)) {
      throw SqlException.unsupported("assigning several columns from anything but a row");
    }
    if (values.size() != columns.size()) {
      throw Tokens.syntaxError("number of columns does not match number of values");
    }
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Write.Assignment(columns.get(i), values.get(i)))
        .toList();
  }

  private @Nullable Term where() {
    in.refuse("WHERE CURRENT OF");
    return terms.termAfter("where");
  }

  private List<Query.Output> returning() {
    return in.accept("returning") ? in.list(queries::output) : List.of();
  }
}
