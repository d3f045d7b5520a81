package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog that show views. */
final class ViewCatalogs {
  static final ImmutableMap<String, SystemTable<?>> TABLES =
      ImmutableMap.of(
          "pg_views",
          new SystemTable<>(catalog ->
              catalog.views().stream()
                  .map(view -> Map.entry(view, catalog.session.user()))
                  .toList())
              .name("schemaname", row -> row.getKey().schemaName())
              .name("viewname", row -> row.getKey().name())
              .name("viewowner", Map.Entry::getValue)
              .text("definition", row -> row.getKey().definition()),
          // In PostgreSQL a view's query is a rule, and pg_depend lists what that needs.
          "pg_rewrite",
          new SystemTable<>(Catalog::views)
              .number("oid", Rel::oid)
              .fixed("rulename", "_RETURN")
              .number("ev_class", Rel::oid)
              .fixed("ev_type", "1")
              .fixed("ev_enabled", "O")
              .fixed("is_instead", true));

  private ViewCatalogs() {}

  static @Nullable String definition(SystemFunction.Call call, long oid) {
    return call.catalog().relation(oid).orElse(null) instanceof Rel.OfView view
        ? view.definition()
        : null;
  }
}
