package io.anabranch.gateway.introspect;

import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.util.List;

/** How the catalogs show where a table's rows live. */
final class Placements {
  private Placements() {}

  /**
   * Returns whether a placement is shown as a tablespace, which is all that psql's {@code \d}
   * prints of where a table is stored. Other clients see none, since they would copy it into their
   * DDL.
   */
  static boolean showsAsTablespace(Catalog catalog) {
    return catalog.session.settings().get(Setting.APPLICATION_NAME).equals("psql");
  }

  static SystemTable<?> tablespaces() {
    return new SystemTable<Table>(
            catalog -> showsAsTablespace(catalog) ? catalog.tables() : List.of())
        .number("oid", table -> Oids.of(table.id()))
        .text("spcname", SqlPrinter::placement);
  }
}
