package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.edit.DefaultNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The tables of pg_catalog that show sequences. Each serial or identity column has one too, by
 * which tools tell it from a column with an ordinary default.
 */
final class SequenceCatalogs {
  static final ImmutableMap<String, SystemTable<?>> TABLES =
      ImmutableMap.of(
          "pg_sequence",
          new SystemTable<>(Catalog::sequences)
              .number("seqrelid", Rel::oid)
              .number("seqtypid", sequence -> sequence.range().type().oid())
              .column("seqstart", Type.BIGINT, sequence -> sequence.range().start())
              .column("seqincrement", Type.BIGINT, sequence -> sequence.range().increment())
              .column("seqmax", Type.BIGINT, sequence -> sequence.range().maximum())
              .column("seqmin", Type.BIGINT, sequence -> sequence.range().minimum())
              .column("seqcache", Type.BIGINT, _ -> 1L)
              .fixed("seqcycle", false),
          "pg_sequences",
          new SystemTable<>(Catalog::sequences)
              .name("schemaname", Rel::schemaName)
              .name("sequencename", Rel::name)
              .text("data_type", sequence -> sequence.range().type().sqlName())
              .column("start_value", Type.BIGINT, sequence -> sequence.range().start())
              .column("min_value", Type.BIGINT, sequence -> sequence.range().minimum())
              .column("max_value", Type.BIGINT, sequence -> sequence.range().maximum())
              .column("increment_by", Type.BIGINT, sequence -> sequence.range().increment())
              .fixed("cycle", false)
              .column("cache_size", Type.BIGINT, _ -> 1L));

  private SequenceCatalogs() {}

  static List<Rel.OfSequence> all(Schema schema) {
    Map<ColumnId, String> names = DefaultNames.sequences(schema);
    return Stream.concat(
            schema.all(Sequence.class).stream().map(sequence -> new Rel.OfSequence(sequence, null)),
            schema.tables().stream()
                .flatMap(table ->
                    table.columns().stream()
                        .flatMap(column ->
                            Stream.ofNullable(names.get(column.id()))
                                .map(name -> of(table, column, name)))))
        .toList();
  }

  private static Rel.OfSequence of(Table table, Column column, String name) {
    Column.Identity counter = Objects.requireNonNull(column.identity());
    var range =
        new Sequence.Range(
            column.type(),
            counter.start(),
            counter.increment(),
            Math.min(1, counter.start()),
            column.largestCount());
    return new Rel.OfSequence(
        new Sequence(
            column.id().value(), table.namespace(), name, range, counter.start(), column.id()),
        column);
  }
}
