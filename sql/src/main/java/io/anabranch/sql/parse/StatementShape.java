package io.anabranch.sql.parse;

import com.google.common.base.CharMatcher;

/** Prints a statement without its values and comments, on one line, so that a log may hold it. */
public final class StatementShape {
  private static final int MOST_CHARACTERS = 2_000;

  private StatementShape() {}

  /** Takes the text of a statement that has been parsed. */
  public static String of(String sql) {
    var shape = new StringBuilder();
    var lexer = new Lexer(sql);
    int end = 0;
    for (Token token = lexer.next(); token.kind() != Token.Kind.END; token = lexer.next()) {
      if (token.start() > end && !shape.isEmpty()) {
        shape.append(' ');
      }
      end = token.end();
      if (token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER) {
        shape.append('?');
      } else {
        shape.append(sql, token.start(), end);
      }
      if (shape.length() > MOST_CHARACTERS) {
        shape.replace(MOST_CHARACTERS, shape.length(), "...");
        break;
      }
    }
    return CharMatcher.javaIsoControl().replaceFrom(shape, ' ');
  }
}
