package io.anabranch.importer;

import io.anabranch.importer.Report.Finding;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What stops an import beside its schema: the server's settings, taken names, and rows. */
final class Checks {
  private static final int OLDEST_SERVER = 14;
  private static final int LARGEST_ROW = 8 << 20;
  private static final Set<String> TEXTS = Set.of("text", "character varying", "bytea");
  private static final String TAKEN = "production has that name already. Drop or rename it there";

  private static final String SERVER =
      """
      SELECT reason FROM (VALUES
        (current_setting('wal_level') <> 'logical', 'it cannot be followed. Run ALTER SYSTEM SET wal_level = logical, and restart it'),
        (pg_is_in_recovery(), 'it is a standby. Give the URL of its primary'),
        (NOT (SELECT rolsuper OR rolreplication OR pg_has_role((SELECT oid FROM pg_roles WHERE rolname = 'rds_replication'), 'USAGE') IS TRUE
              FROM pg_roles WHERE rolname = current_user),
          format('the user may not follow it. Run ALTER ROLE %I REPLICATION', current_user)),
        (NOT has_database_privilege(current_database(), 'CREATE'),
          format('the user may not make a publication. Run GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)),
        (current_setting('max_replication_slots')::int < 2 + (SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name, ?)),
          'it has fewer than two free replication slots. Drop some, or raise max_replication_slots'),
        (current_setting('max_wal_senders')::int = 0, 'it cannot be followed. Raise max_wal_senders, and restart it'),
        (EXISTS (SELECT FROM pg_roles, pg_database WHERE rolname = current_user AND datname = current_database() AND NOT rolsuper
              AND least(nullif(rolconnlimit, -1), nullif(datconnlimit, -1)) < 16),
          'the copy needs 16 connections. Raise the CONNECTION LIMIT of the user and of the database'),
        (EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ? AND database <> current_database()),
          'the import follows another database of this server. Give that one''s URL, or first run: anabranch import cancel')
      ) checks(fails, reason) WHERE fails
      """;

  private static final String TAKEN_NAMES =
      """
      SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE nspname NOT IN ('pg_catalog', 'information_schema')
      UNION SELECT typname FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
      WHERE typtype IN ('e', 'd') AND nspname NOT IN ('pg_catalog', 'information_schema')
      """;

  private Checks() {}

  static boolean isReadable(Connection source) throws SQLException {
    return source.getMetaData().getDatabaseMajorVersion() >= OLDEST_SERVER;
  }

  static Set<String> takenNames(Connection production) throws SQLException {
    return Set.copyOf(Sql.texts(production, TAKEN_NAMES));
  }

  static List<Finding> ofServer(Connection source, String slot) throws SQLException {
    return (!isReadable(source)
            ? List.of("an import needs PostgreSQL 14 or later. Upgrade it, or load its dump")
            : Sql.texts(source, SERVER, slot, slot))
        .stream().map(reason -> new Finding("the source", reason)).toList();
  }

  /** Blocks what is new, and whose names production has for something else. */
  static void ofNames(Set<String> taken, Plan plan, Map<String, Ledger.Entry> present) {
    Set<String> own =
        present.values().stream().map(Ledger.Entry::bareName).collect(Collectors.toSet());
    for (SourceTable table : plan.tables()) {
      if (taken.contains(table.bareName()) && !own.contains(table.bareName())) {
        plan.block(table, TAKEN);
      }
    }
    // Such as the types of a cancelled import. Later, the import's own items have these names.
    if (present.isEmpty()) {
      for (Item item : plan.items()) {
        if (item.table().isEmpty()
            && item.kind() != Item.Kind.SCHEMA
            && taken.contains(item.bareName())) {
          plan.block(item, TAKEN);
        }
      }
    }
  }

  /** Reads a table once, if it could hold a value that production has no form for. */
  static void ofRows(Connection source, Plan plan, SourceTable table) throws SQLException {
    Map<String, String> reasons = new LinkedHashMap<>();
    List<String> sizes = new ArrayList<>();
    for (SourceTable.Column column : table.columns()) {
      String name = column.name();
      if (column.array()) {
        reasons.put("array_ndims(" + name + ") > 1", name + " is an array of several dimensions");
      }
      if (column.baseType().equals("numeric")) {
        reasons.put(
            (column.array() ? "%s::numeric[]" : "ARRAY[%s::numeric]").formatted(name)
                + " && '{NaN,Infinity,-Infinity}'",
            name + " is NaN or infinite");
      }
      boolean isText = TEXTS.contains(column.baseType()) && !column.array();
      if (isText || column.array() || column.baseType().startsWith("json")) {
        sizes.add("coalesce(octet_length(%s%s), 0)::int8".formatted(name, isText ? "" : "::text"));
      }
    }
    if (table.hasLargeValues() && !sizes.isEmpty()) {
      reasons.put(String.join(" + ", sizes) + " > " + LARGEST_ROW, "the values take over 8 MB");
    }
    if (!reasons.isEmpty()) {
      String cases =
          reasons.entrySet().stream()
              .map(each -> "WHEN " + each.getKey() + " THEN " + Sql.literal(each.getValue()))
              .collect(Collectors.joining(" "));
      for (String found :
          Sql.texts(
              source,
              "SELECT 'in the row with ctid ' || ctid || ', ' || CASE %1$s END FROM %2$s WHERE CASE %1$s END IS NOT NULL LIMIT 1"
                  .formatted(cases, table.name()))) {
        plan.block(table, found + ", which production cannot hold. Change such rows");
      }
    }
  }
}
