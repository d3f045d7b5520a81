package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.type.Type;

/**
 * The tables of pg_catalog that show each serial or identity column's counter as a sequence. Tools
 * follow them to tell such a column from one with an ordinary default.
 */
final class SequenceCatalogs {
  static final ImmutableMap<String, SystemTable<?>> TABLES =
      ImmutableMap.of(
          "pg_sequence",
          new SystemTable<>(Catalog::counters)
              .number("seqrelid", counted -> counted.sequence().oid())
              .number("seqtypid", counted -> counted.column().type().oid())
              .column("seqstart", Type.BIGINT, counted -> counted.counter().start())
              .column("seqincrement", Type.BIGINT, counted -> counted.counter().increment())
              .column("seqmax", Type.BIGINT, counted -> counted.column().largestCount())
              .column("seqmin", Type.BIGINT, _ -> 1L)
              .column("seqcache", Type.BIGINT, _ -> 1L)
              .fixed("seqcycle", false),
          "pg_sequences",
          new SystemTable<>(Catalog::counters)
              .name("schemaname", counted -> counted.relation().table().schemaName())
              .name("sequencename", counted -> counted.sequence().name())
              .text("data_type", counted -> counted.column().type().sqlName())
              .column("start_value", Type.BIGINT, counted -> counted.counter().start())
              .column("min_value", Type.BIGINT, _ -> 1L)
              .column("max_value", Type.BIGINT, counted -> counted.column().largestCount())
              .column("increment_by", Type.BIGINT, counted -> counted.counter().increment())
              .fixed("cycle", false)
              .column("cache_size", Type.BIGINT, _ -> 1L));

  private SequenceCatalogs() {}
}
