package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Term.Form.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the operators of an expression, by precedence. */
final class TermParser {
  /** How tightly operators bind, loosest first. NONE is what ends an expression. */
  private enum Level {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    RANGE,
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    ZONE,
    COLLATE,
    SIGN
  }

  private final Tokens in;

  TermParser(Tokens in) {
    this.in = in;
  }

  Term term() {
    return checked(above(Level.NONE));
  }

  /** Reads an expression that may be followed by a keyword such as NOT NULL, IN or COLLATE. */
  Term operand() {
    return checked(above(Level.RANGE));
  }

  @Nullable Term termAfter(String keyword) {
    return in.accept(keyword) ? term() : null;
  }

  /** Reads an expression inside another, whose depth is checked with the whole. */
  Term inner() {
    return above(Level.NONE);
  }

  private static Term checked(Term term) {
    checkDepth(term);
    return term;
  }

  /** A long chain such as 1+1+...+1 is read without recursion, yet makes a deep tree. */
  static void checkDepth(Term term) {
    checkDepth(term, Parser.MAX_DEPTH);
  }

  private static void checkDepth(Term term, int room) {
    if (room == 0) {
      throw Tokens.tooDeep();
    }
    for (Term child : term.children()) {
      checkDepth(child, room - 1);
    }
  }

  /** Reads operators that bind more tightly than the floor. */
  private Term above(Level floor) {
    long start = in.size();
    Term left = prefixed();
    for (Level level = nextLevel(); level.compareTo(floor) > 0; level = nextLevel()) {
      left =
          switch (level) {
            case OR -> chain(Kind.OR, "or", level, left);
            case AND -> chain(Kind.AND, "and", level, left);
            case IS -> test(left);
            case RANGE -> range(left, in.size() - start);
            case ZONE -> {
              in.expect("at", "time", "zone");
              yield Term.Call.of("timezone", List.of(right(level), left));
            }
            case COLLATE -> {
              in.next();
              yield new Term.Collate(left, in.relation().name());
            }
            default -> binary(symbol(), left, level);
          };
      in.require(level != Level.COMPARISON || nextLevel() != Level.COMPARISON);
    }
    return left;
  }

  private Term right(Level level) {
    return in.nested(() -> above(level));
  }

  private Level nextLevel() {
    Token token = in.peek();
    if (token.kind() == Token.Kind.OPERATOR) {
      return switch (token.value()) {
        case "=", "<>", "<", "<=", ">", ">=" -> Level.COMPARISON;
        case "+", "-" -> Level.SUM;
        case "*", "/", "%" -> Level.PRODUCT;
        case "^" -> Level.POWER;
        case "=>" -> throw SqlException.unsupported("a named argument");
        default -> Level.OTHER;
      };
    }
    if (in.at(":", "=")) {
      throw SqlException.unsupported("a named argument");
    }
    if (token.kind() != Token.Kind.WORD) {
      return Level.NONE;
    }
    return switch (token.value()) {
      case "or" -> Level.OR;
      case "and" -> Level.AND;
      case "is", "isnull", "notnull" -> Level.IS;
      case "collate" -> Level.COLLATE;
      case "at" -> in.peek(1).is("time") ? Level.ZONE : Level.NONE;
      case "operator" -> in.peek(1).is("(") ? Level.OTHER : Level.NONE;
      default -> isRangeWord(token.is("not") ? in.peek(1) : token) ? Level.RANGE : Level.NONE;
    };
  }

  private static boolean isRangeWord(Token token) {
    return Stream.of("in", "between", "like", "ilike", "similar", "overlaps").anyMatch(token::is);
  }

  private Term prefixed() {
    if (in.accept("not")) {
      return not(right(Level.NOT));
    }
    if (in.atAny("-", "+")) {
      String sign = in.next().value();
      Term operand = right(Level.SIGN);
      if (sign.equals("-") && operand instanceof Term.Numeral(String digits)) {
        return new Term.Numeral(digits.startsWith("-") ? digits.substring(1) : "-" + digits);
      }
      return new Term.Operator(sign, List.of(operand));
    }
    if ((in.at(Token.Kind.OPERATOR) || in.at("operator", "(")) && nextLevel() == Level.OTHER) {
      return new Term.Operator(symbol(), List.of(right(Level.OTHER)));
    }
    return new PrimaryParser(in, this).primary();
  }

  private String symbol() {
    if (!in.accept("operator", "(")) {
      return in.next().value();
    }
    in.accept("pg_catalog", ".");
    in.require(in.at(Token.Kind.OPERATOR));
    String symbol = in.next().value();
    in.expect(")");
    return symbol;
  }

  private Term binary(String symbol, Term left, Level level) {
    if (!in.atAny("any", "some", "all")) {
      return new Term.Operator(symbol, List.of(left, right(level)));
    }
    boolean all = in.next().is("all");
    return new Term.Quantified(
        symbol,
        all,
        left,
        in.parenthesized(() ->
            QueryParser.isNext(in)
                ? rowsOfQuery()
                : asRows(new QueryParser(in).continued(inner()))));
  }

  private static boolean isScalarQuery(Term term) {
    return term instanceof Term.Subquery subquery && subquery.use() == Term.Subquery.Use.SCALAR;
  }

  /** A query after IN or ANY gives its rows, however many parentheses are around it. */
  private static Term asRows(Term term) {
    return isScalarQuery(term)
        ? new Term.Subquery(Term.Subquery.Use.ROWS, ((Term.Subquery) term).query())
        : term;
  }

  private Term rowsOfQuery() {
    return new Term.Subquery(Term.Subquery.Use.ROWS, new QueryParser(in).query());
  }

  private Term chain(Kind kind, String keyword, Level level, Term first) {
    List<Term> operands = new ArrayList<>(List.of(first));
    while (in.accept(keyword)) {
      operands.add(right(level));
    }
    return new Term.Form(kind, List.copyOf(operands));
  }

  private Term test(Term value) {
    if (in.atAny("isnull", "notnull")) {
      return notIf(in.next().is("notnull"), form(Kind.IS_NULL, value));
    }
    in.expect("is");
    boolean negated = in.accept("not");
    if (in.accept("unknown")) {
      return notIf(negated, form(Kind.IS_UNKNOWN, value));
    }
    if (in.accept("null")) {
      // A row is not null only if none of its fields is, which is no plain negation.
      if (value instanceof Term.Form(Kind kind, _) && kind == Kind.ROW) {
        throw SqlException.unsupported("IS NULL on a row");
      }
      return notIf(negated, form(Kind.IS_NULL, value));
    }
    if (in.atAny("true", "false")) {
      return notIf(negated, form(in.next().is("true") ? Kind.IS_TRUE : Kind.IS_FALSE, value));
    }
    in.refuse(
        "DOCUMENT",
        "JSON",
        "NORMALIZED",
        "NFC NORMALIZED",
        "NFD NORMALIZED",
        "NFKC NORMALIZED",
        "NFKD NORMALIZED");
    in.expect("distinct", "from");
    return notIf(negated, form(Kind.IS_DISTINCT_FROM, value, right(Level.IS)));
  }

  private Term range(Term value, long valueSize) {
    boolean negated = in.accept("not");
    in.refuse("SIMILAR TO", "SIMILAR", "OVERLAPS", "BETWEEN SYMMETRIC");
    if (in.accept("in")) {
      return notIf(negated, in.parenthesized(() -> membership(value)));
    }
    if (in.accept("between")) {
      in.grow(valueSize);
      in.accept("asymmetric");
      Term low = right(Level.RANGE);
      in.expect("and");
      return notIf(
          negated,
          form(
              Kind.AND,
              new Term.Operator(">=", List.of(value, low)),
              new Term.Operator("<=", List.of(value, right(Level.RANGE)))));
    }
    in.require(in.atAny("like", "ilike"));
    Term match =
        binary((negated ? "!" : "") + (in.next().is("like") ? "~~" : "~~*"), value, Level.RANGE);
    if (match instanceof Term.Operator(String symbol, List<Term> operands) && in.accept("escape")) {
      return new Term.Operator(
          symbol,
          List.of(
              value, Term.Call.of("like_escape", List.of(operands.getLast(), right(Level.RANGE)))));
    }
    return match;
  }

  private Term membership(Term value) {
    if (QueryParser.isNext(in)) {
      return new Term.Quantified("=", false, value, rowsOfQuery());
    }
    List<Term> written = in.list(this::inner);
    List<Term> candidates =
        written.size() == 1 ? List.of(new QueryParser(in).continued(written.getFirst())) : written;
    return candidates.size() == 1 && isScalarQuery(candidates.getFirst())
        ? new Term.Quantified("=", false, value, asRows(candidates.getFirst()))
        : new Term.Form(Kind.IN, Stream.concat(Stream.of(value), candidates.stream()).toList());
  }

  private static Term form(Kind kind, Term... operands) {
    return new Term.Form(kind, List.of(operands));
  }

  private static Term not(Term term) {
    return form(Kind.NOT, term);
  }

  private static Term notIf(boolean negated, Term term) {
    return negated ? not(term) : term;
  }
}
