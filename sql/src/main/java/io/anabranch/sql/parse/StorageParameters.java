package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads the WITH of a table or an index. */
final class StorageParameters {
  /** These tune PostgreSQL's pages, vacuum and planner, and change nothing here. */
  private static final Pattern TUNING =
      Pattern.compile(
          "(toast\\.)?(fillfactor|deduplicate_items|parallel_workers|(log_)?(auto)?vacuum_\\w+)");

  private StorageParameters() {}

  static void skip(Tokens in) {
    read(in, Set.of());
  }

  /** Returns the values by name. Any parameter that is neither known nor tuning is refused. */
  static Map<String, String> read(Tokens in, Set<String> known) {
    Map<String, String> values = new HashMap<>();
    if (in.accept("with")) {
      for (Map.Entry<String, String> given : in.parenthesizedList(() -> parameter(in, known))) {
        if (values.put(given.getKey(), given.getValue()) != null) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "parameter \"" + given.getKey() + "\" specified more than once");
        }
      }
    }
    return values;
  }

  private static Map.Entry<String, String> parameter(Tokens in, Set<String> known) {
    String name = in.label() + (in.accept(".") ? "." + in.label() : "");
    if (!known.contains(name) && !TUNING.matcher(name).matches()) {
      throw SqlException.unsupported("the storage parameter " + name);
    }
    in.expect("=");
    return Map.entry(
        name,
        in.at(Token.Kind.STRING) ? in.string() : in.peek().isLabel() ? in.label() : in.number());
  }
}
