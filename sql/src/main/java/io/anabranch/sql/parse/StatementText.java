package io.anabranch.sql.parse;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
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

  /** A statement up to its WHERE, and that clause's condition. */
  public record Split(String head, String condition) {}

  /** Splits an UPDATE or DELETE without RETURNING. One without WHERE has the condition true. */
  public static Split atWhere(String sql) {
    List<Token> tokens = tokens(sql);
    int end = tokens.getLast().end();
    int depth = 0;
    for (int i = 1; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (depth == 0 && token.is("where") && !tokens.get(i - 1).is(".")) {
        return new Split(
            sql.substring(0, tokens.get(i - 1).end()),
            sql.substring(tokens.get(i + 1).start(), end));
      }
    }
    return new Split(sql.substring(0, end), "true");
  }

  /**
   * Hashes all but spacing, comments and the case of words. Backfills store it, so it must not
   * change.
   */
  public static String fingerprint(String sql) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Token token : tokens(sql)) {
      String text =
          token.kind() == Token.Kind.WORD
              ? token.value()
              : sql.substring(token.start(), token.end());
      hasher.putInt(text.length()).putUnencodedChars(text);
    }
    return hasher.hash().toString();
  }

  private static List<Token> tokens(String sql) {
    return Stream.generate(new Lexer(sql)::next)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .toList();
  }
}
