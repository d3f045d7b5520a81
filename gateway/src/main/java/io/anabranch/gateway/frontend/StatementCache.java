package io.anabranch.gateway.frontend;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Migration;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The statements that clients have prepared lately, so that preparing one again costs a lookup. */
public final class StatementCache {
  private static final int ENTRY_BYTES = 2400;

  /** The source is a statement's text, or its syntax tree if its literals were lifted. */
  private record Key(DatabaseId database, Object source, List<@Nullable Type> declaredTypes) {}

  private final Cache<Key, SharedStatement> statements =
      CacheBuilder.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
          .<Key, SharedStatement>weigher((_, statement) ->
              Math.toIntExact(ENTRY_BYTES + StatementMemory.bytesOf(statement.parsed())))
          .build();

  /** Returns a portal for one statement of a simple query. */
  Portal portal(Parsed parsed, Session session) {
    Optional<Literals.Lifted> lifted =
        !session.work().hasDdl()
                // An edit is made from the text, and a shared statement has its first user's.
                && !Migration.isOn(session)
                && (parsed.statement() instanceof Query || parsed.statement() instanceof Write)
            ? Literals.lift(parsed.statement(), session.schema())
            : Optional.empty();
    return lifted
        .flatMap(shape -> sharedPortal(shape, parsed, session))
        .orElseGet(() -> textPortal(new SharedStatement(parsed, List.of()), List.of(), session));
  }

  /**
   * Returns nothing if the shape cannot be planned, so that errors speak of the statement as it was
   * written.
   */
  private Optional<Portal> sharedPortal(Literals.Lifted shape, Parsed written, Session session) {
    Key key = new Key(session.databaseId(), shape.statement(), shape.types());
    SharedStatement known = statements.getIfPresent(key);
    SharedStatement statement =
        known != null
            ? known
            : new SharedStatement(
                new Parsed(
                    shape.statement(), written.text(), shape.values().size(), written.tokens()),
                shape.types());
    try {
      statement.planOn(session.schema(), session);
    } catch (SqlException e) {
      return Optional.empty();
    }
    if (known == null) {
      statements.put(key, statement);
    }
    return Optional.of(textPortal(statement, shape.values(), session).writtenAs(written.text()));
  }

  static Portal textPortal(
      SharedStatement statement, List<byte @Nullable []> parameters, Session session) {
    var prepared = new PreparedStatement(statement, List.of(), List.of());
    return new Portal(
        prepared, new SentParameters(parameters, Formats.TEXT, prepared, session), Formats.TEXT);
  }

  @Nullable SharedStatement find(
      DatabaseId database, String text, List<@Nullable Type> declaredTypes) {
    return statements.getIfPresent(new Key(database, text, declaredTypes));
  }

  /** Returns null for text that holds no statement. */
  @Nullable SharedStatement add(
      DatabaseId database,
      String text,
      List<@Nullable Type> declaredTypes,
      StatementMemory memory) {
    List<Parsed> parsed = memory.parse(text);
    if (parsed.isEmpty()) {
      return null;
    }
    if (parsed.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    SharedStatement statement = new SharedStatement(parsed.getFirst(), declaredTypes);
    statements.put(new Key(database, text, declaredTypes), statement);
    return statement;
  }
}
