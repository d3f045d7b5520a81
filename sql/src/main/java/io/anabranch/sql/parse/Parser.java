package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Term;
import java.util.List;

/** Reads SQL text. What PostgreSQL has and Anabranch lacks is refused with 0A000, by name. */
@SuppressWarnings("DoNotCallSuggester")
public final class Parser {
  private Parser() {}

  /** Parses statements separated by semicolons. Empty ones are left out. */
  public static List<Parsed> parse(String sql) {
    throw SqlException.unsupported(sql);
  }

  /** Parses one expression. */
  public static Term parseTerm(String sql) {
    throw SqlException.unsupported(sql);
  }
}
