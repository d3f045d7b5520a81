package io.anabranch.model.change;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The net effect of any number of edits. Tables that it does not list are untouched. */
public record SchemaChange(List<TableChange> tables) {
  public static final SchemaChange NONE = new SchemaChange(List.of());

  public boolean isEmpty() {
    return tables.isEmpty();
  }

  public Optional<TableChange> find(TableId id) {
    return tables.stream().filter(change -> change.id().equals(id)).findFirst();
  }

  /** Returns the schema after this change, one version higher. */
  public Schema applyTo(Schema schema) {
    Map<TableId, Table> result = new LinkedHashMap<>();
    schema.tables().forEach(table -> result.put(table.id(), table));
    for (TableChange change : tables) {
      switch (change) {
        case TableChange.Created created -> result.put(change.id(), created.after());
        case TableChange.Altered altered -> result.put(change.id(), altered.after());
        case TableChange.Dropped _ -> result.remove(change.id());
      }
    }
    return new Schema(schema.version() + 1, List.copyOf(result.values()));
  }

  /**
   * Returns the net effect of this change and then the next. Edits that cancel out leave no trace.
   */
  public SchemaChange then(SchemaChange next) {
    Map<TableId, TableChange> net = new LinkedHashMap<>();
    tables.forEach(change -> net.put(change.id(), change));
    next.tables.forEach(change -> net.merge(change.id(), change, SchemaChange::compose));
    return new SchemaChange(List.copyOf(net.values()));
  }

  private static @Nullable TableChange compose(TableChange first, TableChange second) {
    return switch (first) {
      case TableChange.Created _ when second instanceof TableChange.Dropped -> null;
      case TableChange.Created _ when second instanceof TableChange.Altered later ->
          new TableChange.Created(later.after());
      case TableChange.Altered earlier when second instanceof TableChange.Dropped ->
          new TableChange.Dropped(earlier.before());
      case TableChange.Altered earlier when second instanceof TableChange.Altered later -> {
        var both =
            new TableChange.Altered(
                earlier.before(), later.after(), earlier.rows().then(later.rows()));
        yield both.changesNothing() ? null : both;
      }
      default ->
          throw new IllegalArgumentException(
              "the changes to " + first.id() + " do not follow each other");
    };
  }
}
