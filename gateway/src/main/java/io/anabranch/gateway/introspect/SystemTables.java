package io.anabranch.gateway.introspect;

import io.anabranch.sql.syntax.RelationName;
import java.util.Optional;

/** Finds the system catalog or view that a query names. */
public final class SystemTables {
  private SystemTables() {}

  public static Optional<SystemTable<?>> find(RelationName name) {
    if (name.schema() == null
        ? name.name().startsWith("pg_")
        : name.schema().equals("pg_catalog")) {
      return Optional.ofNullable(PgCatalog.TABLES.get(name.name()));
    }
    return "information_schema".equals(name.schema())
        ? Optional.ofNullable(InformationSchema.VIEWS.get(name.name()))
        : Optional.empty();
  }
}
