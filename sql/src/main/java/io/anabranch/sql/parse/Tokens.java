package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The parsers' place in the text, and the limits on what one text may hold. */
final class Tokens {
  private static final int MAX_PARAMETERS = 65_535;
  private static final int MAX_INTEGER_DIGITS = 9;
  private static final int MAX_SHOWN_BYTES = 80;

  private final String sql;
  private final Lexer lexer;
  private final LongConsumer growth;
  private final List<Token> ahead = new ArrayList<>();
  private int lastEnd;
  private long size;
  private int depth;
  private int deepest;
  private int parameterCount;

  Tokens(String sql) {
    this(sql, _ -> {});
  }

  Tokens(String sql, LongConsumer growth) {
    if (sql.length() > Parser.MAX_LENGTH) {
      throw tooLarge(Parser.MAX_LENGTH + " characters");
    }
    this.sql = sql;
    this.growth = growth;
    this.lexer = new Lexer(sql);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    while (ahead.size() <= distance) {
      ahead.add(lexer.next());
    }
    return ahead.get(distance);
  }

  Token next() {
    Token token = peek();
    if (token.kind() == Token.Kind.END) {
      throw unexpected();
    }
    ahead.removeFirst();
    lastEnd = token.end();
    grow(1);
    return token;
  }

  boolean at(Token.Kind kind) {
    return peek().kind() == kind;
  }

  /** Returns whether these keywords or symbols come next, in order. */
  boolean at(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (!peek(i).is(texts[i])) {
        return false;
      }
    }
    return true;
  }

  boolean atAny(String... choices) {
    for (String choice : choices) {
      if (peek().is(choice)) {
        return true;
      }
    }
    return false;
  }

  boolean atStatementEnd() {
    return at(Token.Kind.END) || at(";");
  }

  /** Takes these keywords or symbols if all of them come next. */
  boolean accept(String... texts) {
    if (!at(texts)) {
      return false;
    }
    for (int i = 0; i < texts.length; i++) {
      next();
    }
    return true;
  }

  boolean acceptAny(String... choices) {
    return atAny(choices) && accept(peek().value());
  }

  void expect(String... texts) {
    for (String text : texts) {
      require(accept(text));
    }
  }

  /** Fails with a syntax error at the next token unless the condition holds. */
  void require(boolean condition) {
    if (!condition) {
      throw unexpected();
    }
  }

  /** Refuses by name any of these constructs, each written as its first words, that comes next. */
  void refuse(String... constructs) {
    if (!at(Token.Kind.WORD)) {
      return;
    }
    String word = peek().value();
    for (String construct : constructs) {
      if (construct.regionMatches(true, 0, word, 0, word.length())
          && at(construct.toLowerCase(Locale.ROOT).split(" "))) {
        throw SqlException.unsupported(construct);
      }
    }
  }

  String name() {
    require(peek().isName());
    return next().value();
  }

  String label() {
    require(peek().isLabel());
    return next().value();
  }

  String string() {
    require(at(Token.Kind.STRING));
    return next().value();
  }

  /** Reads a number with its sign. */
  String number() {
    String sign = atAny("-", "+") && next().is("-") ? "-" : "";
    require(at(Token.Kind.NUMBER));
    return sign + next().value();
  }

  long integer() {
    Token first = peek();
    try {
      return Long.parseLong(number());
    } catch (NumberFormatException _) {
      throw unexpected(first);
    }
  }

  /** Reads $n, and returns n - 1. */
  int parameter() {
    String digits = next().value();
    int number = digits.length() > MAX_INTEGER_DIGITS ? 0 : Integer.parseInt(digits);
    if (number < 1 || number > MAX_PARAMETERS) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + Names.clip(digits, MAX_SHOWN_BYTES));
    }
    parameterCount = Math.max(parameterCount, number);
    return number - 1;
  }

  RelationName relation() {
    String first = name();
    if (!accept(".")) {
      return new RelationName(null, first);
    }
    RelationName name = new RelationName(first, label());
    if (at(".")) {
      throw SqlException.unsupported("a name qualified by a database");
    }
    return name;
  }

  /** Reads one or more items between commas. */
  <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return List.copyOf(items);
  }

  <T> T parenthesized(Supplier<T> inside) {
    expect("(");
    T result = nested(inside);

    expect(")");
    return result;
  }

  <T> List<T> parenthesizedList(Supplier<T> item) {
    return parenthesized(() -> list(item));
  }

  /** Reads CASCADE or RESTRICT, if one is there, and returns whether it was CASCADE. */
  boolean cascade() {
    return !accept("restrict") && accept("cascade");
  }

  /** Reads a list of names in parentheses, if there is one. */
  List<String> optionalNames() {
    return at("(") ? parenthesizedList(this::name) : List.of();
  }

  /** Runs a step that may recur, within the limit on nesting. */
  <T> T nested(Supplier<T> step) {
    if (++depth > Parser.MAX_DEPTH) {
      throw tooDeep();
    }
    deepest = Math.max(deepest, depth);
    T result = step.get();
    depth--;
    return result;
  }

  int deepest() {
    return deepest;
  }

  /** Returns the tokens read so far, counting again those that the tree repeats. */
  long size() {
    return size;
  }

  void grow(long tokens) {
    size += tokens;
    if (size > Parser.MAX_TOKENS) {
      throw tooLarge(Parser.MAX_TOKENS + " tokens");
    }
    growth.accept(size);
  }

  /** Reads one whole statement. */
  Parsed statement(Supplier<Statement> reader) {
    int start = peek().start();
    long sizeBefore = size;
    Statement statement = reader.get();
    require(atStatementEnd());
    var parsed =
        new Parsed(statement, sql.substring(start, lastEnd), parameterCount, size - sizeBefore);
    // These are no parameters of the next statement, nor of a PREPARE around this one.
    parameterCount = 0;
    return parsed;
  }

  SqlException unexpected() {
    return unexpected(peek());
  }

  SqlException unexpected(Token token) {
    String place =
        token.kind() == Token.Kind.END
            ? "end of input"
            : "or near \""
                + Names.clip(sql.substring(token.start(), token.end()), MAX_SHOWN_BYTES)
                + "\"";
    return syntaxError("syntax error at " + place);
  }

  static SqlException syntaxError(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message);
  }

  static SqlException tooDeep() {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "the statement is nested more than " + Parser.MAX_DEPTH + " levels deep");
  }

  private static SqlException tooLarge(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the SQL text has more than " + limit,
        null,
        "Send several smaller statements, or use COPY.");
  }
}
