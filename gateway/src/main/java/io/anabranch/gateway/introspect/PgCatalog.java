package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.sql.print.SqlPrinter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog, with the columns that psql, drivers and migration tools read. */
final class PgCatalog {
  private static final Type TEXTS = Type.TEXT.array();

  /** Those of PostgreSQL's schema public, which a dump would otherwise revoke there. */
  private static final ArrayValue USUAL_RIGHTS =
      ArrayValue.of(List.of("pg_database_owner=UC/pg_database_owner", "=U/pg_database_owner"));

  static final ImmutableMap<String, SystemTable<?>> TABLES =
      withTableOids(
          ImmutableMap.<String, SystemTable<?>>builder()
              .put("pg_class", classes())
              .put("pg_attribute", attributes())
              .put("pg_attrdef", defaults())
              .put("pg_index", indexes())
              .put("pg_constraint", ConstraintCatalog.table())
              .put("pg_type", TypeCatalog.types())
              .put("pg_enum", TypeCatalog.labels())
              .put("pg_description", Descriptions.table())
              .putAll(SequenceCatalogs.TABLES)
              .putAll(ViewCatalogs.TABLES)
              .put("pg_depend", DependCatalog.table())
              .put("pg_tablespace", Placements.tablespaces())
              .put("pg_opclass", OperatorClasses.table())
              .put(
                  "pg_user",
                  new SystemTable<>(catalog -> List.of(catalog.session.user()))
                      .name("usename", name -> name)
                      .fixed("usesysid", Oids.OWNER)
                      .fixed("usecreatedb usesuper", false))
              .putAll(StatementViews.VIEWS)
              .put("pg_stat_user_table_shards", Sizes.OF_SHARDS)
              .put(
                  "pg_statio_all_tables",
                  new SystemTable<>(Catalog::tables)
                      .number("relid", table -> Oids.of(table.id()))
                      .name("schemaname", Table::schemaName)
                      .name("relname", Table::name))
              .put(
                  "pg_namespace",
                  new SystemTable<>(Catalog::namespaces)
                      .number("oid", Oids::ofNamespace)
                      .name("nspname", name -> name)
                      .number(
                          "nspowner",
                          name -> name.equals("public") ? Oids.DATABASE_OWNER : Oids.OWNER)
                      .column("nspacl", TEXTS, name -> name.equals("public") ? USUAL_RIGHTS : null))
              .put(
                  "pg_am",
                  new SystemTable<>(_ -> List.of(Oids.HEAP, Oids.BTREE))
                      .number("oid", oid -> oid)
                      .name("amname", oid -> oid == Oids.HEAP ? "heap" : "btree")
                      .text("amtype", oid -> oid == Oids.HEAP ? "t" : "i")
                      .text(
                          "amhandler",
                          oid -> oid == Oids.HEAP ? "heap_tableam_handler" : "bthandler"))
              .put("pg_database", databases())
              .put("pg_roles", roles())
              .putAll(SessionViews.VIEWS)
              .put(
                  "pg_settings",
                  SystemTable.live(execution ->
                          Stream.of(Setting.values())
                              .map(setting ->
                                  Map.entry(
                                      setting.label(),
                                      Exchange.of(execution).session().settings().get(setting)))
                              .toList())
                      .text("name", Map.Entry::getKey)
                      .text("setting", Map.Entry::getValue))
              .put(
                  "pg_tables",
                  new SystemTable<>(catalog ->
                      catalog.tables().stream()
                          .map(table -> Map.entry(table, catalog.session.user()))
                          .toList())
                      .name("schemaname", row -> row.getKey().schemaName())
                      .name("tablename", row -> row.getKey().name())
                      .text("tableowner", Map.Entry::getValue)
                      .nulls("tablespace")
                      .flag("hasindexes", row -> hasIndex(row.getKey()))
                      .fixed("hasrules hastriggers rowsecurity", false))
              .put(
                  "pg_indexes",
                  new SystemTable<>(Catalog::keys)
                      .name("schemaname", key -> key.table().schemaName())
                      .name("tablename", key -> key.table().name())
                      .name("indexname", key -> key.index().name())
                      .nulls("tablespace")
                      .text("indexdef", key -> SqlPrinter.createIndex(key.table(), key.index())))
              .putAll(RoutineCatalogs.TABLES)
              .putAll(AbsentFeatures.TABLES)
              .buildOrThrow());

  private PgCatalog() {}

  private static ImmutableMap<String, SystemTable<?>> withTableOids(
      Map<String, SystemTable<?>> tables) {
    tables.forEach((name, table) -> table.addTableOid(Oids.CATALOGS.get(name)));
    return ImmutableMap.copyOf(tables);
  }

  private static SystemTable<?> classes() {
    return new SystemTable<>(Catalog::relations)
        .number("oid", Rel::oid)
        .name("relname", Rel::name)
        .number("relnamespace", relation -> Oids.ofNamespace(relation.schemaName()))
        .fixed("relowner", Oids.OWNER)
        .number(
            "relam",
            relation ->
                switch (relation) {
                  case Rel.OfTable _ -> Oids.HEAP;
                  case Rel.OfIndex _ -> Oids.BTREE;
                  default -> 0L;
                })
        .letter("relkind", Rel::kind)
        .flag(
            "relhasindex",
            relation -> relation instanceof Rel.OfTable table && hasIndex(table.table()))
        .number(
            "relnatts",
            relation ->
                switch (relation) {
                  case Rel.OfTable table -> table.table().visibleColumns().size();
                  case Rel.OfIndex index -> index.key().attributes().size();
                  case Rel.OfView view -> view.view().columns().size();
                  case Rel.OfSequence _ -> 0;
                })
        .number("relchecks", relation -> relation instanceof Rel.OfTable table ? table.checks() : 0)
        .number(
            "reltablespace",
            relation -> relation instanceof Rel.OfTable table ? table.tablespace() : 0)
        .fixed("reltype reloftype reltoastrelid relpages relallvisible relfrozenxid relminmxid", 0)
        .fixed("reltuples", -1)
        .fixed("relispopulated", true)
        .letter("relpersistence", _ -> "p")
        .letter("relreplident", _ -> "d")
        .flag("relhasrules", Rel.OfView.class::isInstance)
        // psql looks for foreign keys only where it is told of their triggers.
        .flag("relhastriggers", relation -> relation instanceof Rel.OfTable table && table.linked())
        .fixed(
            "relhassubclass relrowsecurity relforcerowsecurity relispartition relisshared", false)
        .nulls("relacl reloptions", TEXTS)
        .nulls("relpartbound");
  }

  private static boolean hasIndex(Table table) {
    return table.hasPrimaryKey() || !table.indexes().isEmpty();
  }

  private static SystemTable<?> attributes() {
    return new SystemTable<>(Catalog::attributes)
        .number("attrelid", Catalog.Attribute::relation)
        .name("attname", attribute -> attribute.column().name())
        .column("atttypid", Type.OID, Catalog.Attribute::typeOid)
        .number("attlen", attribute -> attribute.column().type().size())
        .number("attnum", Catalog.Attribute::number)
        .number(
            "atttypmod",
            attribute ->
                attribute.column().domain() == null ? attribute.column().type().typmod() : -1)
        .flag("attnotnull", Catalog.Attribute::notNull)
        .flag("atthasdef", attribute -> attribute.definition() != null)
        .letter("attidentity", Catalog.Attribute::identity)
        .letter("attgenerated", attribute -> attribute.column().generated() == null ? "" : "s")
        .fixed("attisdropped atthasmissing", false)
        .fixed("attislocal", true)
        .number("attndims", attribute -> attribute.column().type().isArray() ? 1 : 0)
        .fixed("attcollation attinhcount", 0)
        .fixed("attstattarget", -1)
        .letter("attstorage", _ -> "p")
        .letter("attalign", _ -> "i")
        .letter("attcompression", _ -> "")
        .nulls("attacl attoptions attfdwoptions attmissingval", TEXTS);
  }

  private static SystemTable<?> defaults() {
    return new SystemTable<>(catalog ->
        catalog.attributes().stream().filter(attribute -> attribute.definition() != null).toList())
        .number("oid", attribute -> Oids.of(attribute.column().id()))
        .number("adrelid", Catalog.Attribute::relation)
        .number("adnum", Catalog.Attribute::number)
        .text("adbin", Catalog.Attribute::definition);
  }

  private static SystemTable<?> indexes() {
    return new SystemTable<>(Catalog::keys)
        .number("indexrelid", Catalog.Key::oid)
        .number("indrelid", key -> Oids.of(key.table().id()))
        .number("indnatts", key -> key.attributes().size())
        .number("indnkeyatts", key -> key.index().parts().size())
        .flag("indisunique", key -> key.index().unique())
        .flag("indisprimary", Catalog.Key::primary)
        .numbers("indkey", Type.INT2VECTOR, key -> key.attributes().stream().map(key::columnNumber))
        .numbers(
            "indclass",
            Type.OIDVECTOR,
            key ->
                key.index().parts().stream().map(part -> OperatorClasses.oid(part.value().type())))
        .text("indexprs", PgCatalog::indexExpressions)
        .numbers(
            "indoption",
            Type.INT2VECTOR,
            key ->
                key.index().parts().stream()
                    .map(part -> (part.descending() ? 1 : 0) + (part.nullsFirst() ? 2 : 0)))
        .text(
            "indpred",
            key ->
                key.index().predicate() == null
                    ? null
                    : SqlPrinter.expression(key.index().predicate(), key.table()))
        .fixed("indisvalid indisready indislive indimmediate", true)
        .flag("indnullsnotdistinct", key -> !key.index().nullsDistinct())
        .fixed("indisclustered indisreplident indisexclusion", false);
  }

  private static @Nullable String indexExpressions(Catalog.Key key) {
    String expressions =
        IntStream.range(0, key.index().parts().size())
            .filter(part -> key.columnNumbers().get(part) == 0)
            .mapToObj(key::part)
            .collect(Collectors.joining(", "));
    return expressions.isEmpty() ? null : expressions;
  }

  private static SystemTable<?> databases() {
    return new SystemTable<>(catalog -> catalog.session.services().databases().names())
        .number("oid", Oids::ofDatabase)
        .name("datname", name -> name)
        .fixed("datdba", Oids.OWNER)
        .fixed("encoding", 6)
        .fixed("datcollate", "C")
        .fixed("datctype", "C.UTF-8")
        .fixed("datlocprovider", "c")
        .fixed("datallowconn", true)
        .fixed("datistemplate", false)
        .fixed("datconnlimit", -1)
        .fixed("datfrozenxid datminmxid dattablespace", 0)
        .nulls("daticulocale datlocale daticurules datcollversion")
        .nulls("datacl", TEXTS);
  }

  /**
   * Objects have no owner, so each user is shown as the owner of all. To pg_dump that one has no
   * name, so that a dump names no role, which the server that loads it may lack.
   */
  private static SystemTable<?> roles() {
    return new SystemTable<>(catalog ->
        List.of(
            Map.entry(Oids.OWNER, catalog.isDumped() ? "" : catalog.session.user()),
            Map.entry(Oids.DATABASE_OWNER, "pg_database_owner")))
        .number("oid", Map.Entry::getKey)
        .name("rolname", Map.Entry::getValue)
        .flag("rolcanlogin", role -> role.getKey() == Oids.OWNER)
        .fixed("rolinherit", true)
        .fixed("rolsuper rolcreaterole rolcreatedb rolreplication rolbypassrls", false)
        .fixed("rolconnlimit", -1)
        .nulls("rolvaliduntil");
  }
}
