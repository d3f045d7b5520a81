package io.anabranch.gateway.introspect;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The comments, as pg_description and the functions over it give them. */
final class Descriptions {
  /** A comment on an object of a system catalog, or on the column with a number above 0. */
  private record Description(long oid, String catalog, long column, String text) {}

  /** Without it, a dump would remove this comment from the database that loads it. */
  private static final Description OF_PUBLIC =
      new Description(Oids.PUBLIC, "pg_namespace", 0, "standard public schema");

  private Descriptions() {}

  static SystemTable<?> table() {
    return new SystemTable<>(Descriptions::all)
        .number("objoid", Description::oid)
        .number("classoid", row -> Oids.CATALOGS.get(row.catalog()))
        .number("objsubid", Description::column)
        .text("description", Description::text);
  }

  static @Nullable String ofObject(SystemFunction.Call call) {
    return find(
        call, row -> row.column() == 0 && call.optional(1).map(row.catalog()::equals).orElse(true));
  }

  static @Nullable String ofColumn(SystemFunction.Call call) {
    return find(call, row -> row.column() == call.number(1) && row.catalog().equals("pg_class"));
  }

  private static @Nullable String find(SystemFunction.Call call, Predicate<Description> wanted) {
    record ByOid(Map<Long, List<Description>> rows) {}
    return call
        .execution()
        .once(
            ByOid.class,
            ByOid.class,
            () ->
                new ByOid(
                    all(call.catalog()).stream().collect(Collectors.groupingBy(Description::oid))))
        .rows()
        .getOrDefault(call.number(0), List.of())
        .stream()
        .filter(wanted)
        .findFirst()
        .map(Description::text)
        .orElse(null);
  }

  private static List<Description> all(Catalog catalog) {
    Map<Long, String> comments = catalog.schema().comments();
    return Stream.concat(
            Stream.of(OF_PUBLIC).filter(_ -> catalog.isDumped()),
            SchemaObject.allOf(catalog.schema())
                .flatMap(object ->
                    Stream.ofNullable(comments.get(object.id()))
                        .map(text -> describe(catalog, object, text))))
        .toList();
  }

  private static Description describe(Catalog catalog, SchemaObject object, String text) {
    long oid = Oids.of(object);
    return switch (object.kind()) {
      case TYPE -> new Description(oid, "pg_type", 0, text);
      case TABLE, INDEX -> new Description(oid, "pg_class", 0, text);
      case SEQUENCE, VIEW -> new Description(oid, "pg_class", 0, text);
      case DOMAIN -> new Description(oid, "pg_type", 0, text);
      case CONSTRAINT -> new Description(oid, "pg_constraint", 0, text);
      case COLUMN -> {
        Table table = Objects.requireNonNull(object.table());
        yield new Description(
            Oids.of(table.id()),
            "pg_class",
            catalog.number(table, new ColumnId(object.id())),
            text);
      }
    };
  }
}
