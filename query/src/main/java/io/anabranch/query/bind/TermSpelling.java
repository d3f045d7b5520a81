package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import io.anabranch.sql.syntax.WindowSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the expressions of one scope of a view, as SQL that both PostgreSQL and Anabranch read.
 */
record TermSpelling(ViewText out, Schema schema, QuerySpelling queries, Names names) {
  void clause(String start, @Nullable Term term) {
    if (term != null) {
      out.add(start);
      write(term);
    }
  }

  void write(Term term) {
    switch (term) {
      case Term.Null _ -> out.add("NULL");
      case Term.Truth truth -> out.add(String.valueOf(truth.value()));
      case Term.Numeral numeral -> out.add(numeral.digits());
      case Term.Text text -> out.string(text.value());
      case Term.Name name -> queries.column(names.attribute(name));
      case Term.Operator(String symbol, List<Term> operands) ->
          out.list(
              operands.size() == 1 ? symbol + " " : "",
              " " + symbol + " ",
              operands,
              this::operand);
      case Term.Form form -> form(form);
      case Term.Quantified test -> {
        operand(test.value());
        out.add(" " + test.symbol() + (test.all() ? " ALL (" : " ANY ("));
        if (test.array() instanceof Term.Subquery rows && rows.isList()) {
          queries.query(rows.query(), names, false);
        } else {
          write(test.array());
        }
        out.add(")");
      }
      case Term.Call call -> call(call);
      case Term.Cast cast -> {
        clause("CAST(", cast.operand());
        endCast(cast.type());
      }
      case Term.Subquery(var use, Query query) ->
          out.add(use == Term.Subquery.Use.SCALAR ? "" : use + " ")
              .parenthesized(() -> queries.query(query, names, false));
      case Term.Subscript subscript -> {
        clause("(", subscript.array());
        clause(")[", subscript.index());
        out.add("]");
      }
      case Term.Slice slice -> {
        clause("(", slice.array());
        clause(")[", slice.from());
        clause(" : ", slice.to());
        out.add("]");
      }
      case Term.Window(Term.Call call, WindowSpec over) -> {
        call(call);
        out.add(" OVER ");
        if (over.base() != null && over.equals(WindowSpec.named(over.base()))) {
          out.name(over.base());
        } else {
          window(over);
        }
      }
      case Term.Collate collate -> {
        operand(collate.value());
        out.add(" COLLATE ").name(collate.collation());
      }
      case Term.Default _, Term.Parameter _, Term.Star _, Term.Field _ ->
          throw SqlException.unsupported("this expression in a view");
    }
  }

  /** Writes a term so that no operator beside it can take a part of it. */
  void operand(Term term) {
    boolean open =
        switch (term) {
          case Term.Operator _, Term.Quantified _, Term.Collate _ -> true;
          case Term.Numeral numeral -> numeral.digits().startsWith("-");
          case Term.Form(var kind, _) ->
              kind != Term.Form.Kind.CASE
                  && kind != Term.Form.Kind.CASE_OF
                  && kind != Term.Form.Kind.ROW
                  && kind != Term.Form.Kind.ARRAY;
          default -> false;
        };
    if (open) {
      out.parenthesized(() -> write(term));
    } else {
      write(term);
    }
  }

  void orderBy(String start, List<Query.SortKey> keys) {
    out.list(
        start,
        keys,
        key -> {
          write(key.value());
          out.add(key.descending() ? " DESC" : "")
              .add(
                  key.nullsFirst() == key.descending()
                      ? ""
                      : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
        });
  }

  void window(WindowSpec window) {
    List<Runnable> clauses = new ArrayList<>();
    String base = window.base();
    WindowSpec.Frame frame = window.frame();
    if (base != null) {
      clauses.add(() -> out.name(base));
    }
    if (!window.partitionBy().isEmpty()) {
      clauses.add(() -> out.list("PARTITION BY ", window.partitionBy(), this::write));
    }
    if (!window.orderBy().isEmpty()) {
      clauses.add(() -> orderBy("ORDER BY ", window.orderBy()));
    }
    if (frame != null) {
      clauses.add(() ->
          out.list(
              frame.byPeers() ? "RANGE BETWEEN " : "ROWS BETWEEN ",
              " AND ",
              List.of(frame.start(), frame.end()),
              this::edge));
    }
    out.parenthesized(() -> out.list("", " ", clauses, Runnable::run));
  }

  void endCast(TypeName type) {
    out.add(" AS ");
    String name = type.name();
    schema
        .findType(name)
        .map(EnumType::id)
        .or(() -> schema.find(Domain.class, name).map(Domain::id))
        .filter(_ -> !Type.isBuiltIn(name))
        .ifPresentOrElse(
            id -> out.add(new ViewPart.NamedType(id)),
            () -> out.add(name.equals("char") ? "\"char\"" : name));
    out.list("(", type.modifiers(), modifier -> out.add(modifier.toString()));
    out.add(type.modifiers().isEmpty() ? "" : ")").add(type.array() ? "[])" : ")");
  }

  private void edge(WindowSpec.Edge edge) {
    if (edge.side() == WindowSpec.Side.PRECEDING || edge.side() == WindowSpec.Side.FOLLOWING) {
      operand(edge.offset());
      out.add(" ");
    }
    out.add(words(edge.side()));
  }

  private static String words(Enum<?> keyword) {
    return keyword.name().replace('_', ' ');
  }

  private void form(Term.Form form) {
    List<Term> operands = form.operands();
    switch (form.kind()) {
      case AND, OR, IS_DISTINCT_FROM ->
          out.list("", " " + words(form.kind()) + " ", operands, this::operand);
      case NOT -> out.list("NOT ", operands, this::operand);
      case IS_NULL, IS_TRUE, IS_FALSE, IS_UNKNOWN -> {
        operand(operands.getFirst());
        out.add(" " + words(form.kind()));
      }
      case IN -> {
        operand(operands.getFirst());
        out.list(" IN (", operands.subList(1, operands.size()), this::write);
        out.add(")");
      }
      case CASE, CASE_OF -> {
        out.add("CASE");
        int first = form.kind() == Term.Form.Kind.CASE ? 0 : 1;
        out.list(" ", operands.subList(0, first), this::operand);
        for (int i = first; i + 1 < operands.size(); i++) {
          clause(i % 2 == first ? " WHEN " : " THEN ", operands.get(i));
        }
        clause(" ELSE ", operands.getLast());
        out.add(" END");
      }
      case ROW -> {
        out.list("ROW(", operands, this::write);
        out.add(")");
      }
      case ARRAY -> {
        out.add("ARRAY[").list("", operands, this::write);
        out.add("]");
      }
    }
  }

  private void call(Term.Call call) {
    List<Term> arguments = call.arguments();
    out.add(call.name());
    if (Term.Call.WITHOUT_PARENTHESES.contains(call.name())) {
      return;
    }
    out.add(call.star() ? "(*" : call.distinct() ? "(DISTINCT " : "(");
    switch (call.name()) {
      case "extract" -> out.list("", " FROM ", arguments, this::write);
      case "position" -> out.list("", " IN ", arguments.reversed(), this::operand);
      default -> out.list("", arguments, this::write);
    }
    orderBy(
        Term.Call.WITHIN_GROUP.contains(call.name()) ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ",
        call.orderBy());
    clause(") FILTER (WHERE ", call.filter());
    out.add(")");
  }
}
