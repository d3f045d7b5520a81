package io.anabranch.sql.edit;

import io.anabranch.model.schema.Column;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;
import java.util.stream.Stream;

/** Says which tables a statement can take values or constraints from. */
final class Reach {
  private Reach() {}

  /** The switch has no default, so that no new statement passes the watches unseen. */
  static List<TableDraft> of(Ddl statement, SchemaDraft schema) {
    return switch (statement) {
      case Ddl.Update update -> named(List.of(update.write().table().name()), schema);
      case Ddl.AlterTable alter -> named(List.of(alter.name()), schema);
      case Ddl.DropTable drop -> named(drop.names(), schema);
      case Ddl.DropIndex drop -> named(drop.names(), schema);
      case Ddl.DropSchema drop ->
          schema.tables().stream()
              .filter(table -> table.namespace != null && drop.names().contains(table.namespace))
              .toList();
      case Ddl.DropDomainCheck drop ->
          schema.tables().stream()
              .filter(table ->
                  table.columns.stream()
                      .map(Column::domain)
                      .flatMap(Stream::ofNullable)
                      .anyMatch(domain -> domain.name().equals(drop.domain().name())))
              .toList();
      // These are refused while a column has the type, or take no more than a default.
      case Ddl.DropDomain _, Ddl.DropType _, Ddl.DropSequence _ -> List.of();
      case Ddl.CreateTable _,
          Ddl.CreateSchema _,
          Ddl.CreateExtension _,
          Ddl.CreateIndex _,
          Ddl.RenameIndex _,
          Ddl.CreateSequence _,
          Ddl.AlterSequence _,
          Ddl.RenameSequence _,
          Ddl.CreateDomain _,
          Ddl.AddDomainCheck _,
          Ddl.CreateView _,
          Ddl.AlterView _,
          Ddl.DropView _,
          Ddl.CreateType _,
          Ddl.AddEnumValue _,
          Ddl.RenameEnumValue _,
          Ddl.RenameType _,
          Ddl.Comment _,
          Ddl.Skipped _ ->
          List.of();
    };
  }

  private static List<TableDraft> named(List<RelationName> names, SchemaDraft schema) {
    return names.stream().flatMap(name -> schema.ownerOf(name).stream()).toList();
  }
}
