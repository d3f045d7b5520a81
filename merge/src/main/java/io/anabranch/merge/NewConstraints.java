package io.anabranch.merge;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the constraints that production has put on a branch's updates. Those carry only what held
 * on the branch, and run no foreign key's action.
 */
record NewConstraints(Schema base, Schema production, Schema branch, Conflicts conflicts) {
  void findIn(SchemaChange forProduction) {
    for (TableChange change : forProduction.tables()) {
      if (change instanceof TableChange.Altered altered) {
        Set<ColumnId> updated =
            Set.copyOf(Maps.filterValues(altered.rows().valuesById(), Updates::anyIn).keySet());
        if (!updated.isEmpty()) {
          findOn(altered.before(), updated);
        }
      }
    }
  }

  private void findOn(Table table, Set<ColumnId> updated) {
    Stream<String> own =
        Streams.concat(
                table.checks().stream().filter(check -> !check.isValid()).map(Check::name),
                table.indexes().stream()
                    .filter(index ->
                        index.unique() && index.columns().stream().anyMatch(updated::contains))
                    .map(Index::name),
                table.foreignKeys().stream()
                    .filter(key -> key.columns().stream().anyMatch(updated::contains))
                    .map(ForeignKey::name))
            .filter(name -> !has(base, table.id(), name) && !has(branch, table.id(), name));
    List<Long> oldKeys = keys(base).map(ForeignKey::id).toList();
    Stream<String> referencing =
        keys(production)
            .filter(key ->
                key.referenced().stream().anyMatch(updated::contains)
                    && !oldKeys.contains(key.id()))
            .map(ForeignKey::name);
    for (String name : Stream.concat(own, referencing).distinct().toList()) {
      conflicts.attempt(
          () ->
              new Conflicts.Subject(
                  "table " + table.name(),
                  Conflicts.ABSENT,
                  "CONSTRAINT " + name,
                  Conflicts.ABSENT),
          () -> {
            throw new Clash(
                "Production has added %s, which an UPDATE of the branch was not tested with."
                    .formatted(name),
                Clash.START_AGAIN);
          });
    }
  }

  private static boolean has(Schema schema, TableId id, String constraint) {
    return schema.findTable(id).stream()
        .flatMap(table ->
            Stream.concat(
                Rule.allOf(table).stream().map(Rule::name),
                table.foreignKeys().stream().map(ForeignKey::name)))
        .anyMatch(constraint::equals);
  }

  private static Stream<ForeignKey> keys(Schema schema) {
    return schema.tables().stream().flatMap(table -> table.foreignKeys().stream());
  }
}
