package io.anabranch.simulation.story.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.pcollections.TreePVector;

/**
 * How production's rows show on a branch (branches.md: misfits, and when another branch merges).
 */
final class Feed {
  private static final String LOST_ON_THE_WAY = "a value that only a type on the way cannot hold";

  private Feed() {}

  /** Returns the rows in the order of production's key, before any collide on the branch's. */
  static List<Row> translate(Snapshot source, Snapshot base, List<Edit> edits, int table) {
    if (!base.schema().has(table) || !source.schema().has(table)) {
      return List.of();
    }
    // The source lacks merges of the base if they were reverted, or came after the branch's pause.
    List<Edit> ahead = Edit.of(table, base.editsBeyond(source));
    Unmodelled.when(
        !ahead.isEmpty() && !Edit.of(table, source.editsBeyond(base)).isEmpty(),
        "a table merged again after a revert");
    Table stored = source.schema().table(table);
    Table start = ahead.isEmpty() ? base.schema().table(table) : stored;
    var steps = TreePVector.from(ahead).plusAll(Edit.of(table, edits));
    return source.rows(table).stream()
        .map(row -> start.read(row, stored))
        .filter(row -> !failsAsOldType(row, stored, start, steps))
        .flatMap(row -> convert(start, row, steps, ahead.size()).stream())
        .toList();
  }

  /** What production has made a text is read as the old type, before the branch widens it. */
  private static boolean failsAsOldType(Row row, Table stored, Table start, List<Edit> edits) {
    for (Column old : start.columns().values()) {
      Column now = stored.columns().get(old.id());
      List<Edit> own = edits.stream().filter(edit -> edit.columns().contains(old.id())).toList();
      if (now != null
          && now.type() == Type.TEXT
          && !old.type().holds(row.get(old.id()))
          && own.stream().anyMatch(edit -> edit instanceof Edit.Retype && !edit.destroys())) {
        Unmodelled.when(own.stream().anyMatch(Edit::destroys), LOST_ON_THE_WAY);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns nothing for a row that is set aside. The edits from {@code firstOwn} are the branch's.
   */
  private static Optional<Row> convert(Table start, Row source, List<Edit> edits, int firstOwn) {
    Table table = start;
    Row row = source;
    boolean lostOnTheWay = false;
    var overflowed = new ArrayList<Integer>();
    for (int i = 0; i < edits.size(); i++) {
      Edit edit = edits.get(i);
      if (i >= firstOwn
          && edit instanceof Edit.Retype retype
          && retype.destroys()
          && !retype.to().holds(row.get(retype.column()))) {
        overflowed.add(retype.column());
      }
      for (int column : edit.columns()) {
        lostOnTheWay |=
            (edit.destroys() || edit.changesMeaning())
                && row.get(column) != null
                && !table.column(column).type().holds(row.get(column));
      }
      table = edit.apply(Schema.EMPTY.with(table)).table(table.id());
      row = edit.convert(row);
    }
    if (!table.holdsValuesOf(row)) {
      return Optional.empty();
    }
    Unmodelled.when(lostOnTheWay, LOST_ON_THE_WAY);
    Unmodelled.when(table.keyOf(row).values().contains(null), "NULL in a branch's key");
    return overflowed.stream().anyMatch(table.columns()::containsKey)
        ? Optional.empty()
        : Optional.of(row);
  }

  /** Of rows that collide, the one with the lowest production key shows. */
  static List<Row> firstOfEachKey(Table table, List<Row> rows) {
    var first = new LinkedHashMap<Key, Row>();
    rows.forEach(row -> first.putIfAbsent(table.keyOf(row), row));
    return List.copyOf(first.values());
  }

  /** Returns the branch's tables that it cannot work out of production's any more. */
  static List<Integer> unfollowed(Schema production, Branch branch) {
    var tables = new ArrayList<Integer>();
    for (Table old : branch.base().schema().tables().values()) {
      if (production.has(old.id()) && branch.schema().has(old.id())) {
        Table own = branch.schema().table(old.id());
        if (old.columns().values().stream()
            .anyMatch(column -> loses(column, old, own, production, branch))) {
          tables.add(old.id());
        }
      }
    }
    return tables;
  }

  private static boolean loses(
      Column column, Table old, Table own, Schema production, Branch branch) {
    Column now = production.table(old.id()).columns().get(column.id());
    if (now != null) {
      boolean rewritten = now.rewrites() > column.rewrites();
      Unmodelled.when(
          rewritten && !own.columns().containsKey(column.id()),
          "a rewrite of what a branch has dropped");
      return rewritten;
    }
    Unmodelled.when(
        branch.edits().stream()
            .anyMatch(
                edit -> edit instanceof Edit.AddColumn && edit.columns().contains(column.id())),
        "a column filled from a dropped one");
    return old.key().contains(column.id()) || own.key().contains(column.id());
  }
}
