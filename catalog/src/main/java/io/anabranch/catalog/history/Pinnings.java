package io.anabranch.catalog.history;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.Wire;
import io.anabranch.catalog.history.ToolRows.Held;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests.Pin;
import io.anabranch.protocol.HistoryRequests.Pinning;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what each shard of a branch shows in tools' tables at a new base: production's rows
 * there, and over them the branch's unmerged edits, numbered anew.
 */
public final class Pinnings {
  private final BranchHistory own;
  private final HistoryMerge merged;
  private final SchemaChange change;
  private final Environment now;
  private final List<Pinning> shards;

  private Pinnings(
      BranchHistory own, HistoryMerge merged, SchemaChange change, Environment now, int count) {
    this.own = own;
    this.merged = merged;
    this.change = change;
    this.now = now;
    shards =
        Stream.generate(() -> new Pinning(new ArrayList<>(), new HashSet<>(), new HashMap<>()))
            .limit(count)
            .toList();
  }

  /**
   * Returns one for each shard, or none if production has no such table.
   *
   * @param merged the branch's edits, applied to production's rows without a conflict
   * @param before the branch's schema, to which the switch makes the change
   */
  public static List<Pinning> of(
      ToolRows production,
      BranchHistory own,
      HistoryMerge merged,
      Schema before,
      SchemaChange change,
      Environment now) {
    return of(production, own, merged, before, change.applyTo(before), change, now);
  }

  private static List<Pinning> of(
      ToolRows production,
      BranchHistory own,
      HistoryMerge merged,
      Schema before,
      Schema after,
      SchemaChange change,
      Environment now) {
    var pinnings = new Pinnings(own, merged, change, now, production.shards().size());

    for (Held held :
        production.all().stream()
            .sorted(Comparator.comparing(each -> each.table().name(), ContentTypes.first()))
            .toList()) {
      after
          .findTable(held.table().id())
          .filter(table -> table.name().equals(held.table().name()))
          .ifPresent(table -> pinnings.add(held, table, before));
    }
    return pinnings.shards;
  }

  /** Does the same for a branch that nobody has written yet. */
  public static List<Pinning> first(ToolRows production, Schema schema, Environment now) {
    return of(
        production,
        new BranchHistory(ToolRows.NONE, List.of()),
        HistoryMerge.of(List.of(), production, schema, SchemaChange.NONE),
        Schema.EMPTY,
        schema,
        SchemaChange.NONE,
        now);
  }

  /** Returns whether a branch that keeps its base would see any change. */
  public static boolean changeAnything(List<Pinning> shards) {
    return shards.stream().anyMatch(shard -> !shard.pins().isEmpty());
  }

  private void add(Held production, Table table, Schema before) {
    Held former = own.rows().find(table.name()).orElse(null);
    boolean unread = former == null && before.findTable(table.id()).isPresent();
    if (production.rows() == null || unread || (former != null && former.isTooLarge())) {
      return;
    }
    Table source = Hidden.strip(production.table());
    List<Bytes> rows = production.visibleRows();
    Hasher hasher = Hashing.sha256().newHasher().putBytes(Wire.encode(Table.class, source).array());
    rows.forEach(row -> hasher.putInt(row.length()).putBytes(row.array()));
    long fingerprint = hasher.hash().asLong();
    var target = new ToolTable(table);
    Collection<RowChange> writes = writes(production, target, former);
    if (former != null
        && Objects.equals(former.pin(), fingerprint)
        && !own.isPartlyMerged(table.name())
        && !dependsOnNewPin(table)) {
      shards.forEach(shard -> shard.kept().add(table.id()));
      return;
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      shards
          .get(shard)
          .pins()
          .add(new Pin(source, fingerprint, new ArrayList<>(), new ArrayList<>()));
      if (former != null) {
        shards.get(shard).seen().put(former.table().id(), former.digests().get(shard));
      }
    }
    var stored = new ToolTable(source);
    rows.forEach(
        row -> shards.get(stored.shardOf(row, shards.size())).pins().getLast().rows().add(row));
    for (RowChange write : writes) {
      Bytes row = write.after() != null ? write.after() : Objects.requireNonNull(write.before());
      shards.get(target.shardOf(row, shards.size())).pins().getLast().own().add(write);
    }
  }

  /** Own permissions name their types by id, and production's types take the place of own ones. */
  private boolean dependsOnNewPin(Table table) {
    return table.name().equals(ToolTable.PERMISSIONS)
        && shards.getFirst().pins().stream()
            .anyMatch(pin -> pin.source().name().equals(MigrationTables.CONTENT_TYPES));
  }

  private Collection<RowChange> writes(Held production, ToolTable target, @Nullable Held former) {
    TableId id = target.table().id();
    Map<Bytes, RowChange> byKey = new TreeMap<>();
    BiConsumer<Row, Boolean> put =
        (row, stays) -> {
          Bytes bytes = target.encode(row, now);
          byKey.merge(
              target.key(bytes),
              new RowChange(id, target.key(bytes), stays ? null : bytes, stays ? bytes : null),
              (first, second) -> new RowChange(id, first.key(), first.before(), second.after()));
        };
    if (former != null
        && !(change.find(former.table().id()).orElse(null) instanceof TableChange.Dropped)) {
      var old = new ToolTable(former.table());
      for (RowChange other : own.othersIn(former.table().name())) {
        Stream.ofNullable(other.before()).forEach(row -> put.accept(old.decode(row), false));
        Stream.ofNullable(other.after()).forEach(row -> put.accept(old.decode(row), true));
      }
    }
    merged
        .outcome(target.table().name())
        .ifPresent(outcome -> {
          var stored = new ToolTable(production.table());
          for (int place : outcome.redone) {
            Row row = stored.decodeWithRowId(Objects.requireNonNull(production.rows()).get(place));
            put.accept(row, false);
            put.accept(row, true);
          }
          for (int place : outcome.deleted) {
            put.accept(
                stored.decodeWithRowId(Objects.requireNonNull(production.rows()).get(place)),
                false);
          }
          merged.finished(outcome).forEach(row -> put.accept(row, true));
        });
    return byKey.values();
  }
}
