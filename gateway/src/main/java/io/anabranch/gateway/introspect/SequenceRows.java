package io.anabranch.gateway.introspect;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.CounterReads;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import java.util.Optional;
import java.util.StringJoiner;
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
    return SequenceCatalogs.all(schema).stream()
        .filter(found -> found.isNamed(name))
        .findFirst()
        .map(found -> (Query) Parser.parse(text(schema, found.sequence())).getFirst().statement());
  }

  private static String text(Schema schema, Sequence sequence) {
    var candidates =
        new StringJoiner(", ").add("pg_sequence_last_value(" + Oids.ofId(sequence.id()) + ")");
    for (Table table : schema.tables()) {
      table.columns().stream()
          .filter(column -> holdsValuesOf(sequence, column))
          .map(column ->
              "CASE WHEN current_database() <> 'production' THEN (SELECT max(%1$s) FROM %2$s WHERE %1$s BETWEEN %3$d AND %4$d) END"
                  .formatted(
                      SqlPrinter.identifier(column.name()),
                      SqlPrinter.name(table),
                      sequence.floor(),
                      sequence.range().maximum()))
          .forEach(candidates::add);
    }
    return """
    SELECT coalesce(last, %d) AS last_value, 0::bigint AS log_cnt, last IS NOT NULL AS is_called
    FROM (SELECT greatest(%s)::bigint AS last) AS counter
    """
        .formatted(Math.max(sequence.floor(), sequence.range().minimum()), candidates);
  }

  private static boolean holdsValuesOf(Sequence sequence, Column column) {
    return (column.type().isInteger() || column.type().kind() == Type.Kind.NUMERIC)
        && (column.id().equals(sequence.owner())
            || SequenceCalls.usedBy(column).anyMatch(sequence.name()::equals));
  }

  /** Returns the end of the last block that a gateway has taken, or null if none has. */
  static @Nullable Long lastValue(SystemFunction.Call call) {
    if (!(call.catalog().relation(call.number(0)).orElse(null) instanceof Rel.OfSequence found)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "the relation is not a sequence");
    }
    Counter counter =
        found.counted() == null
            ? Counter.of(DatabaseId.PRODUCTION, found.sequence(), call.catalog().schema())
            : Counter.of(DatabaseId.PRODUCTION, found.counted());
    long next = CounterReads.next(call.session(), counter);
    if (next <= counter.floor()) {
      return null;
    }
    if (next == Long.MAX_VALUE) {
      // The counter is used up, and its last step may have been cut short.
      return found.range().maximum();
    }
    long last =
        LongMath.saturatedAdd(
            counter.origin(), LongMath.saturatedMultiply(next - counter.stride(), counter.unit()));
    return Math.clamp(last, found.range().minimum(), found.range().maximum());
  }
}
