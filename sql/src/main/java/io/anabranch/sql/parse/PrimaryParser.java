package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Term.Form.Kind;
import io.anabranch.sql.syntax.Term.Subquery.Use;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the operands of an expression: literals, names, calls and bracketed forms. */
final class PrimaryParser {
  private static final Set<String> SCHEMAS = Set.of("pg_catalog", "information_schema", "public");

  private final Tokens in;
  private final TermParser terms;

  PrimaryParser(Tokens in, TermParser terms) {
    this.in = in;
    this.terms = terms;
  }

  Term primary() {
    Term term = atom();
    while (in.at(Token.Kind.PUNCTUATION)) {
      if (in.accept("::")) {
        term = new Term.Cast(term, new TypeParser(in).type());
      } else if (in.accept(".")) {
        if (in.at("*")) {
          throw SqlException.unsupported("expanding a composite value");
        }
        term = new Term.Field(term, in.label());
      } else if (in.accept("[")) {
        term = subscript(term);
        in.expect("]");
        if (in.at("[")) {
          throw SqlException.unsupported("a second subscript");
        }
      } else {
        break;
      }
    }
    return term;
  }

  private Term subscript(Term array) {
    Term from =
        in.at(":") ? new Term.Numeral(String.valueOf(Integer.MIN_VALUE)) : in.nested(terms::inner);
    if (!in.accept(":")) {
      return new Term.Subscript(array, from);
    }
    return new Term.Slice(
        array,
        from,
        in.at("]") ? new Term.Numeral(String.valueOf(Integer.MAX_VALUE)) : in.nested(terms::inner));
  }

  private Term atom() {
    return switch (in.peek().kind()) {
      case NUMBER -> new Term.Numeral(in.next().value());
      case STRING -> new Term.Text(in.next().value());
      case PARAMETER -> new Term.Parameter(in.parameter());
      case WORD -> keywordOrName();
      case QUOTED_NAME -> nameOrCall();
      case PUNCTUATION, OPERATOR, END -> in.parenthesized(this::bracketed);
    };
  }

  private Term bracketed() {
    if (QueryParser.isNext(in)) {
      return subquery(Use.SCALAR);
    }
    List<Term> items = in.list(terms::inner);
    return items.size() == 1
        ? new QueryParser(in).continued(items.getFirst())
        : new Term.Form(Kind.ROW, items);
  }

  private Term keywordOrName() {
    in.refuse("COLLATION FOR", "CURRENT_TIME");
    if (in.accept("null")) {
      return new Term.Null();
    }
    if (in.atAny("true", "false")) {
      return new Term.Truth(in.next().is("true"));
    }
    if (in.accept("default")) {
      return new Term.Default();
    }
    if (in.accept("case")) {
      return in.nested(this::choice);
    }
    if (in.accept("cast")) {
      return in.parenthesized(this::cast);
    }
    if (in.accept("array")) {
      return in.at("(") ? in.parenthesized(() -> subquery(Use.ARRAY)) : in.nested(this::array);
    }
    if (Term.Call.WITHOUT_PARENTHESES.contains(in.peek().value())) {
      return bareCall();
    }
    if (in.peek(1).is("(")) {
      in.refuse("UNIQUE");
      if (in.at("row", "(", ")")) {
        throw SqlException.unsupported("an empty row");
      }
      if (in.accept("exists")) {
        return in.parenthesized(() -> subquery(Use.EXISTS));
      }
      if (in.accept("row")) {
        return new Term.Form(Kind.ROW, in.parenthesizedList(terms::inner));
      }
      if (in.atAny("left", "right")) {
        return new CallParser(in, terms).call(in.next().value());
      }
    }
    return nameOrCall();
  }

  private Term bareCall() {
    String name = in.next().value();
    if (!in.at("(") || in.accept("(", ")")) {
      return Term.Call.of(name, List.of());
    }
    int digits = Math.clamp(in.parenthesized(in::integer), 0, Integer.MAX_VALUE);
    String type =
        switch (name) {
          case "current_timestamp" -> "timestamptz";
          case "localtime" -> "time";
          case "localtimestamp" -> "timestamp";
          default -> throw SqlException.unsupported(name + " with a precision");
        };
    return new Term.Cast(Term.Call.of(name, List.of()), new TypeName(type, List.of(digits), false));
  }

  private Term nameOrCall() {
    TypeParser types = new TypeParser(in);
    if (types.atTypedLiteral()) {
      return types.typedLiteral();
    }
    String qualifier = null;
    String name = in.name();
    while (in.accept(".")) {
      if (qualifier != null && !SCHEMAS.contains(qualifier)) {
        throw SqlException.unsupported("a column qualified by a schema other than public");
      }
      if (in.accept("*")) {
        return new Term.Star(name);
      }
      qualifier = name;
      name = in.label();
    }
    if (!in.at("(")) {
      return new Term.Name(qualifier, name);
    }
    boolean builtIn = qualifier == null || SCHEMAS.contains(qualifier);
    return new CallParser(in, terms).call(builtIn ? name : qualifier + "." + name);
  }

  private Term subquery(Use use) {
    QueryParser queries = new QueryParser(in);
    return new Term.Subquery(use, use == Use.EXISTS ? queries.existenceQuery() : queries.query());
  }

  private Term cast() {
    Term operand = terms.inner();
    in.expect("as");
    return new Term.Cast(operand, new TypeParser(in).type());
  }

  private Term array() {
    in.expect("[");
    if (in.at("[")) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    List<Term> elements = in.at("]") ? List.of() : in.list(terms::inner);
    in.expect("]");
    return new Term.Form(Kind.ARRAY, elements);
  }

  private Term choice() {
    long start = in.size();
    Term subject = in.at("when") ? null : terms.term();
    long subjectSize = in.size() - start;

    List<Term> operands = new ArrayList<>(Stream.ofNullable(subject).toList());
    do {
      in.expect("when");
      in.grow(subjectSize);
      operands.add(terms.inner());
      in.expect("then");
      operands.add(terms.inner());
    } while (in.at("when"));
    operands.add(in.accept("else") ? terms.inner() : new Term.Null());
    in.expect("end");
    return new Term.Form(subject == null ? Kind.CASE : Kind.CASE_OF, List.copyOf(operands));
  }
}
