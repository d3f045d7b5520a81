package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.WindowSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Reads what follows a function's name, with the keyword forms of the SQL standard. */
final class CallParser {
  private final Tokens in;
  private final TermParser terms;

  CallParser(Tokens in, TermParser terms) {
    this.in = in;
    this.terms = terms;
  }

  Term call(String name) {
    Term.Call call =
        in.parenthesized(() ->
            switch (name) {
              case "extract" -> extract();
              case "position" -> position();
              case "substring" -> substring();
              case "trim" -> trim();
              case "overlay",
                  "normalize",
                  "treat",
                  "xmlconcat",
                  "xmlelement",
                  "xmlexists",
                  "xmlforest",
                  "xmlparse",
                  "xmlpi",
                  "xmlroot",
                  "xmlserialize",
                  "xmltable" ->
                  throw SqlException.unsupported(name.toUpperCase(Locale.ROOT));
              case "uuid_generate_v4", "uuidv4" -> ordinary("gen_random_uuid");
              default -> ordinary(name);
            });
    if (Term.Call.WITHIN_GROUP.contains(name)) {
      in.require(call.equals(Term.Call.of(name, call.arguments())));
      in.expect("within", "group");
      call =
          new Term.Call(
              name,
              call.arguments(),
              false,
              false,
              in.parenthesized(new QueryParser(in)::orderBy),
              null);
    }
    in.refuse("WITHIN GROUP");
    if (in.at("filter", "(")) {
      in.next();
      Term filter =
          in.parenthesized(() -> {
            in.expect("where");
            return terms.inner();
          });
      call =
          new Term.Call(
              call.name(), call.arguments(), call.star(), call.distinct(), call.orderBy(), filter);
    }
    return in.accept("over")
        ? new Term.Window(
            call, in.at("(") ? new WindowParser(in, terms).window() : WindowSpec.named(in.name()))
        : call;
  }

  private Term.Call ordinary(String name) {
    boolean star = in.accept("*");
    if (star || in.at(")")) {
      return new Term.Call(name, List.of(), star, false, List.of(), null);
    }
    boolean distinct = !in.accept("all") && in.accept("distinct");
    return new Term.Call(
        name, in.list(this::argument), false, distinct, new QueryParser(in).orderBy(), null);
  }

  private Term argument() {
    in.refuse("VARIADIC");
    return terms.inner();
  }

  private Term.Call extract() {
    String field = in.at(Token.Kind.STRING) ? in.string() : in.label();
    in.require(in.acceptAny("from", ","));
    return Term.Call.of("extract", List.of(new Term.Text(field), terms.inner()));
  }

  private Term.Call position() {
    Term part = terms.operand();
    in.expect("in");
    return Term.Call.of("position", List.of(terms.operand(), part));
  }

  private Term.Call substring() {
    List<Term> arguments = new ArrayList<>(in.list(terms::inner));
    if (arguments.size() == 1) {
      in.require(in.atAny("from", "for"));
      Term length = terms.termAfter("for");
      arguments.add(in.accept("from") ? terms.inner() : new Term.Numeral("1"));
      length = length == null ? terms.termAfter("for") : length;
      if (length != null) {
        arguments.add(length);
      }
    }
    return Term.Call.of("substring", List.copyOf(arguments));
  }

  private Term.Call trim() {
    String side = in.atAny("leading", "trailing", "both") ? in.next().value() : "both";
    String name =
        switch (side) {
          case "leading" -> "ltrim";
          case "trailing" -> "rtrim";
          default -> "btrim";
        };
    List<Term> first = in.at("from") ? List.of() : in.list(terms::inner);
    List<Term> text = in.accept("from") ? in.list(terms::inner) : List.of();
    return Term.Call.of(name, Stream.concat(text.stream(), first.stream()).toList());
  }
}
