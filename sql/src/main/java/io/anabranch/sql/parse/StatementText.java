package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Changes parts of a statement's text, and leaves the rest as it was written. */
public final class StatementText {
  private StatementText() {}

  /** Replaces each parameter by the text for its index, from 0. */
  public static String withParameters(String sql, IntFunction<String> values) {
    var text = new StringBuilder();
    int copied = 0;
    for (Token token : tokens(sql)) {
      if (token.kind() == Token.Kind.PARAMETER) {
        int number = Integer.parseInt(sql, token.start() + 1, token.end(), 10);
        text.append(sql, copied, token.start()).append(values.apply(number - 1));
        copied = token.end();
        if (text.length() > Parser.MAX_LENGTH) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "the statement is too long with its parameters");
        }
      }
    }
    return text.append(sql, copied, sql.length()).toString();
  }

  /** Replaces what stands between UPDATE and SET. */
  public static String withTable(String update, String table) {
    List<Token> tokens = tokens(update);
    int set = 2;
    while (!tokens.get(set).is("set") || tokens.get(set - 1).is(".")) {
      set++;
    }
    return "UPDATE " + table + " " + update.substring(tokens.get(set).start());
  }

  private static List<Token> tokens(String sql) {
    return Stream.generate(new Lexer(sql)::next)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .toList();
  }
}
