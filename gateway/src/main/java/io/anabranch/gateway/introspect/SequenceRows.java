package io.anabranch.gateway.introspect;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The one row that a sequence gives when it is read as a table. */
public final class SequenceRows {
  private SequenceRows() {}

  /**
   * Returns the query that the name of a sequence stands for. A branch's counter knows nothing of
   * production's, so there the rows say how far that one has come.
   */
  public static Optional<Query> find(Schema schema, RelationName name) {
    if (schema.findTable(name.name()).isPresent()) {
      return Optional.empty();
    }
    return Catalog.counters(schema).stream()
        .filter(counted -> counted.sequence().isNamed(name))
        .findFirst()
        .map(counted -> (Query) Parser.parse(text(counted)).getFirst().statement());
  }

  private static String text(Catalog.Attribute counted) {
    return """
    SELECT coalesce(last, %1$d) AS last_value, 0::bigint AS log_cnt, last IS NOT NULL AS is_called
    FROM (SELECT greatest(
      pg_sequence_last_value(%2$d),
      CASE WHEN current_database() <> 'production' THEN (SELECT max(%3$s) FROM %4$s WHERE %3$s >= %1$d) END) AS last) AS counter
    """
        .formatted(
            counted.counter().start(),
            counted.sequence().oid(),
            SqlPrinter.identifier(counted.column().name()),
            SqlPrinter.qualified(counted.relation().table(), counted.relation().name()));
  }

  /** Returns the end of the last block that a gateway has taken, or null if none has. */
  static @Nullable Long lastValue(SystemFunction.Call call) {
    Column column = call.catalog().relation(call.number(0)).map(Catalog.Rel::counted).orElse(null);
    if (column == null) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "the relation is not a sequence");
    }
    Column.Identity counter = Objects.requireNonNull(column.identity());
    long taken = call.session().database().counter(column.id().value());
    return taken == 0
        ? null
        : Math.min(
            column.largestCount(),
            LongMath.saturatedAdd(
                counter.start(), LongMath.saturatedMultiply(taken - 1, counter.increment())));
  }
}
