package io.anabranch.gateway.session;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Ddl;
import java.util.function.Predicate;

/** A name without a schema is always in public, so a search path that says otherwise is refused. */
final class SearchPath {
  private static final Splitter ENTRIES = Splitter.on(',').trimResults(CharMatcher.anyOf(" \""));

  private SearchPath() {}

  /** Refuses DDL whose new object PostgreSQL would put in another schema than public. */
  static void requireHonoured(Ddl statement, Session session, Predicate<String> schemaExists) {
    boolean unqualified =
        switch (statement) {
          case Ddl.CreateTable create -> create.name().schema() == null;
          case Ddl.CreateView create -> create.name().schema() == null;
          case Ddl.CreateType create -> create.name().schema() == null;
          case Ddl.CreateSequence create -> create.name().schema() == null;
          case Ddl.CreateDomain create -> create.name().schema() == null;
          default -> false;
        };
    if (unqualified
        && ENTRIES
            .splitToStream(session.settings().get(Setting.SEARCH_PATH))
            .takeWhile(entry -> !entry.equals("public"))
            .map(entry -> entry.equals("$user") ? session.user() : entry)
            .anyMatch(schemaExists)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "choosing a schema other than public by search_path is not supported",
          null,
          "Write the schema before the name.");
    }
  }
}
