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
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
            .filter(name -> !wasKnown(table.id(), name));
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

  /**
   * Returns whether a constraint of production's is the base's, or one that the branch added too.
   */
  private boolean wasKnown(TableId table, String name) {
    Collection<Long> old = idsByName(base, table).values();
    Long twin = idsByName(branch, table).get(name);
    return old.contains(idsByName(production, table).get(name))
        || (twin != null && !old.contains(twin));
  }

  private static Map<String, Long> idsByName(Schema schema, TableId id) {
    Map<String, Long> ids = new HashMap<>();
    schema
        .findTable(id)
        .ifPresent(table -> {
          Rule.allOf(table).forEach(rule -> ids.put(rule.name(), rule.id()));
          table.foreignKeys().forEach(key -> ids.put(key.name(), key.id()));
        });
    return ids;
  }

  private static Stream<ForeignKey> keys(Schema schema) {
    return schema.tables().stream().flatMap(table -> table.foreignKeys().stream());
  }
}
