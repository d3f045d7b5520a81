package io.anabranch.merge;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.anabranch.model.change.Meanings;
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
  /** A branch's VALIDATE means nothing for a constraint that has only taken the name. */
  void findUnvalidated() {
    for (Table table : production.tables()) {
      for (String name : notValid(table)) {
        Long old = idsByName(base, table.id()).get(name);
        if (old != null
            && !old.equals(idsByName(production, table.id()).get(name))
            && old.equals(idsByName(branch, table.id()).get(name))
            && notValid(base.table(table.id())).contains(name)
            && !notValid(branch.table(table.id())).contains(name)) {
          conflicts.add(
              subject(table, name),
              new Clash(
                  "Production has replaced %s, which the branch validates.".formatted(name),
                  Clash.START_AGAIN));
        }
      }
    }
  }

  private static List<String> notValid(Table table) {
    return Stream.concat(
            table.checks().stream().filter(check -> !check.isValid()).map(Check::name),
            table.foreignKeys().stream().filter(key -> !key.valid()).map(ForeignKey::name))
        .toList();
  }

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
    if (conflicts.count() == 0) {
      findNewChildren(forProduction);
    }
  }

  private void findNewChildren(SchemaChange forProduction) {
    for (Table child : production.tables()) {
      for (ForeignKey key : child.foreignKeys()) {
        if (Meanings.renumbersParents(forProduction.tables(), key)
            && !wasKnown(child.id(), key.name())) {
          conflicts.add(
              subject(child, key.name()),
              new Clash(
                  "Production has added %s, and the branch rewrites the values that it references."
                      .formatted(key.name()),
                  Clash.START_AGAIN));
        }
      }
    }
  }

  private static Conflicts.Subject subject(Table table, String constraint) {
    return new Conflicts.Subject(
        "table " + table.name(), Conflicts.ABSENT, "CONSTRAINT " + constraint, Conflicts.ABSENT);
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
          () -> subject(table, name),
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
    TableId onBranch =
        branch
            .findTable(table)
            .or(() -> branch.findTable(production.table(table).name()))
            .map(Table::id)
            .orElse(table);
    Long twin = idsByName(branch, onBranch).get(name);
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
