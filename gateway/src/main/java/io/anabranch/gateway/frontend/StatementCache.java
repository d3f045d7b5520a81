package io.anabranch.gateway.frontend;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Parsed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statements that clients have prepared lately, so that preparing one again costs a lookup. */
public final class StatementCache {
  private static final long TEXT_CHARACTERS = 2 << 20;
  private static final int ENTRY_WEIGHT = 200;

  private record Key(DatabaseId database, String text, List<@Nullable Type> declaredTypes) {}

  private final Cache<Key, SharedStatement> statements =
      CacheBuilder.newBuilder()
          .maximumWeight(TEXT_CHARACTERS)
          .<Key, SharedStatement>weigher((key, _) -> ENTRY_WEIGHT + key.text().length())
          .build();

  /** Returns null for text that holds no statement. */
  @Nullable SharedStatement prepare(
      DatabaseId database, String text, List<@Nullable Type> declaredTypes) {
    Key key = new Key(database, text, declaredTypes);
    SharedStatement statement = statements.getIfPresent(key);
    if (statement == null) {
      List<Parsed> parsed = Parser.parse(text);
      if (parsed.isEmpty()) {
        return null;
      }
      if (parsed.size() > 1) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
      }
      statement = new SharedStatement(parsed.getFirst(), declaredTypes);
      statements.put(key, statement);
    }
    return statement;
  }
}
