package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.type.Type;
import java.util.stream.Stream;

/**
 * The tables of pg_catalog that show each serial or identity column's counter as a sequence. Tools
 * follow them to tell such a column from one with an ordinary default.
 */
final class SequenceCatalogs {
  /** A row of pg_depend: an object of some catalog needs a relation, or one column of it. */
  private record Dependency(long catalog, long object, long relation, int column, String kind) {}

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
              .column("cache_size", Type.BIGINT, _ -> 1L),
          "pg_depend",
          new SystemTable<>(catalog ->
              catalog.counters().stream().flatMap(SequenceCatalogs::dependencies).toList())
              .number("classid", Dependency::catalog)
              .number("objid", Dependency::object)
              .fixed("objsubid", 0)
              .fixed("refclassid", Oids.PG_CLASS)
              .number("refobjid", Dependency::relation)
              .number("refobjsubid", Dependency::column)
              .text("deptype", Dependency::kind));

  private SequenceCatalogs() {}

  private static Stream<Dependency> dependencies(Catalog.Attribute counted) {
    long sequence = counted.sequence().oid();
    long table = counted.relation().oid();
    if (!counted.isSerial()) {
      return Stream.of(new Dependency(Oids.PG_CLASS, sequence, table, counted.number(), "i"));
    }
    return Stream.of(
        new Dependency(Oids.PG_CLASS, sequence, table, counted.number(), "a"),
        new Dependency(Oids.PG_ATTRDEF, Oids.of(counted.column().id()), sequence, 0, "n"));
  }
}
