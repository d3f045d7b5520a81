package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.parse.Token.Kind;

/** Splits text into tokens as PostgreSQL does with standard_conforming_strings on. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  /** An operator may end in + or - only if it has one of these, so that {@code a<-1} reads well. */
  private static final String UNUSUAL_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String sql;
  private int at;

  Lexer(String sql) {
    this.sql = sql;
  }

  /** Returns the next token, and END for ever after the last. */
  Token next() {
    skipBlanks();
    int start = at;
    if (at >= sql.length()) {
      return token(Kind.END, "", start);
    }
    char first = peek(0);
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return number();
    }
    if (isLetter(first)) {
      return peek(1) == '\'' ? prefixedString() : word();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return operator();
    }
    return switch (first) {
      case '\'' -> token(Kind.STRING, string(false), start);
      case '"' -> quotedName();
      case '$' -> isDigit(peek(1)) ? parameter() : dollarString();
      default -> {
        at += sql.startsWith("::", at) ? 2 : Character.charCount(sql.codePointAt(at));
        yield token(Kind.PUNCTUATION, sql.substring(start, at), start);
      }
    };
  }

  private void skipBlanks() {
    while (true) {
      if (isSpace(peek(0))) {
        at++;
      } else if (sql.startsWith("--", at)) {
        while (at < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
          at++;
        }
      } else if (sql.startsWith("/*", at)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int open = 0;
    do {
      if (at >= sql.length()) {
        throw error("unterminated /* comment");
      }
      int step = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
      open += step;
      at += step == 0 ? 1 : 2;
    } while (open > 0);
  }

  private Token word() {
    int start = at;
    while (isLetter(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
      at++;
    }
    char[] letters = sql.substring(start, at).toCharArray();
    for (int i = 0; i < letters.length; i++) {
      // PostgreSQL folds only ASCII letters.
      if (letters[i] >= 'A' && letters[i] <= 'Z') {
        letters[i] = Character.toLowerCase(letters[i]);
      }
    }
    String word = new String(letters);
    if (word.equals("u") && peek(0) == '&' && (peek(1) == '\'' || peek(1) == '"')) {
      throw SqlException.unsupported("U& quoting");
    }
    return token(Kind.WORD, Names.clip(word, Names.MAX_BYTES), start);
  }

  private Token quotedName() {
    int start = at;
    String name = quoted('"', false);
    if (name.isEmpty()) {
      throw error("zero-length delimited identifier");
    }
    // The wire protocol cannot carry one, but the HTTP API can.
    if (name.indexOf('\0') >= 0) {
      throw error("an identifier cannot hold a zero byte");
    }
    return token(Kind.QUOTED_NAME, Names.clip(name, Names.MAX_BYTES), start);
  }

  private Token number() {
    int start = at;
    skipDigits();
    if (peek(0) == '.') {
      at++;
      skipDigits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
      at += 1 + sign;
      skipDigits();
    }
    if (isLetter(peek(0))) {
      throw error(
          "trailing junk after numeric literal at or near \""
              + sql.substring(start, at + 1)
              + "\"");
    }
    return token(Kind.NUMBER, sql.substring(start, at), start);
  }

  private Token parameter() {
    int start = at++;
    skipDigits();
    if (isLetter(peek(0))) {
      throw error("trailing junk after parameter");
    }
    return token(Kind.PARAMETER, sql.substring(start + 1, at), start);
  }

  private Token operator() {
    int start = at;
    boolean unusual = false;
    while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
        && !sql.startsWith("--", at)
        && !sql.startsWith("/*", at)) {
      unusual |= UNUSUAL_OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0;
      if (++at - start > Names.MAX_BYTES) {
        throw error("operator too long");
      }
    }
    while (!unusual && at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    String symbol = sql.substring(start, at);
    return token(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
  }

  private Token prefixedString() {
    int start = at;
    return switch (peek(0)) {
      case 'e', 'E' -> {
        at++;
        yield token(Kind.STRING, string(true), start);
      }
      case 'b', 'B', 'x', 'X' -> throw SqlException.unsupported("a bit string");
      // A national string is read as bpchar '...'.
      case 'n', 'N' -> {
        at++;
        yield token(Kind.WORD, "bpchar", start);
      }
      default -> word();
    };
  }

  /** Reads a string, and any that continue it on later lines. */
  private String string(boolean escapes) {
    StringBuilder text = new StringBuilder();
    do {
      text.append(quoted('\'', escapes));
    } while (skipToContinuation());
    return escapes ? Escapes.decode(text.toString()) : text.toString();
  }

  private boolean skipToContinuation() {
    boolean newLine = false;
    int ahead = 0;
    for (; isSpace(peek(ahead)); ahead++) {
      newLine |= peek(ahead) == '\n';
    }
    if (!newLine || peek(ahead) != '\'') {
      return false;
    }
    at += ahead;
    return true;
  }

  private String quoted(char quote, boolean escapes) {
    StringBuilder text = new StringBuilder();
    for (at++; at < sql.length(); at++) {
      char next = peek(0);
      if (next == quote && peek(1) != quote) {
        at++;
        return text.toString();
      }
      text.append(next);
      if (next == quote) {
        at++;
      } else if (escapes && next == '\\') {
        text.append(peek(1));
        at++;
      }
    }
    throw error(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
  }

  private Token dollarString() {
    int start = at++;
    while (isLetter(peek(0)) || isDigit(peek(0))) {
      at++;
    }
    if (peek(0) != '$' || at - start > Names.MAX_BYTES) {
      throw error("syntax error at or near \"$\"");
    }
    String tag = sql.substring(start, ++at);
    int end = sql.indexOf(tag, at);
    if (end < 0) {
      throw error("unterminated dollar-quoted string");
    }
    String text = sql.substring(at, end);
    at = end + tag.length();
    return token(Kind.STRING, text, start);
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  private char peek(int ahead) {
    return at + ahead < sql.length() ? sql.charAt(at + ahead) : '\0';
  }

  private Token token(Kind kind, String value, int start) {
    return new Token(kind, value, start, at);
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isLetter(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static boolean isSpace(char c) {
    return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f';
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message);
  }
}
