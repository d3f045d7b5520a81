package io.anabranch.gateway.introspect;

import io.anabranch.query.run.Execution;
import io.anabranch.sql.syntax.RelationName;
import java.util.Optional;

/** Finds the system catalog or view that a query names. */
public final class SystemTables {
  private SystemTables() {}

  /** Has a statement show the schema of this moment, however late it reads a catalog. */
  public static void fixSchema(Execution execution) {
    Catalog.of(execution).schema();
  }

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
