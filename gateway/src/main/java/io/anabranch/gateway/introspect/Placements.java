package io.anabranch.gateway.introspect;

import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.PlacementMark;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How the catalogs show where a table's rows live. */
final class Placements {
  private Placements() {}

  /**
   * Returns whether a placement is shown as a tablespace, which is all that psql's {@code \d}
   * prints of where a table is stored. Other clients see none, since they would copy it into their
   * DDL.
   */
  static boolean showsAsTablespace(Catalog catalog) {
    return !catalog.isDumped()
        && catalog.session.settings().get(Setting.APPLICATION_NAME).equals("psql");
  }

  /** Returns the checks that carry the placements through a dump. Other clients see none. */
  static Stream<Catalog.Constraint> marks(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(table ->
            mark(catalog, table).stream()
                .map(mark ->
                    new Catalog.Constraint(
                        table,
                        Oids.of(table.id()),
                        mark.name(),
                        "CHECK",
                        List.of(),
                        List.of(),
                        "CHECK (" + mark.condition() + ")",
                        true,
                        null)));
  }

  static Optional<PlacementMark> mark(Catalog catalog, Table table) {
    if (!catalog.isDumped()) {
      return Optional.empty();
    }
    return table.placement() == TablePlacement.SINGLE
        ? Optional.of(PlacementMark.SINGLE)
        : Optional.of(table.shardKey())
            .filter(key -> !table.isRowId(key))
            .map(key -> PlacementMark.shardedBy(SqlPrinter.identifier(table.column(key).name())));
  }

  static SystemTable<?> tablespaces() {
    return new SystemTable<Table>(
            catalog -> showsAsTablespace(catalog) ? catalog.tables() : List.of())
        .number("oid", table -> Oids.of(table.id()))
        .text("spcname", SqlPrinter::placement);
  }
}
