package io.anabranch.catalog.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.api.Diff;
import io.anabranch.base.Bytes;
import io.anabranch.catalog.history.ToolRows.Held;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.HistoryScript.Edit;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.model.row.RowChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a branch has done to migration tools' tables since its base. */
public final class BranchHistory {
  private final ToolRows rows;
  private final List<Edit> edits = new ArrayList<>();
  private final List<Diff.Change> statements = new ArrayList<>();

  /** By table, the writes that are no tool's, and so stay on the branch. */
  private final ListMultimap<String, RowChange> others = ArrayListMultimap.create();

  private final Set<String> partlyMerged = new HashSet<>();
  private final List<String> emptied = new ArrayList<>();

  /**
   * Reads it from the branch's rows.
   *
   * @param merged what the branch's own merges have given production since that base
   */
  public BranchHistory(ToolRows rows, List<Edit> merged) {
    this.rows = rows;
    var types = new ContentTypes();
    for (Held held :
        rows.all().stream()
            .filter(each -> each.rows() != null)
            .sorted(Comparator.comparing(each -> each.table().name(), ContentTypes.first()))
            .toList()) {
      var table = new ToolTable(held.table());
      List<Row> base = held.visibleRows().stream().map(table::decode).toList();
      base.forEach(row -> types.add(table, row));
      held.own().stream()
          .map(RowChange::after)
          .filter(Objects::nonNull)
          .forEach(row -> types.add(table, table.decode(row)));
      List<Edit> given =
          merged.stream().filter(edit -> edit.table().equals(held.table().name())).toList();
      List<Edit> own =
          table.isRefilled()
              ? refills(table, base, held.own(), types)
              : listings(table, base, held.own(), given);
      List<Edit> left = unmerged(table, own, given);
      if (left.size() < own.size()) {
        partlyMerged.add(held.table().name());
      }
      if (!left.isEmpty() && left.size() == base.size() && HistoryMerge.afters(left).isEmpty()) {
        emptied.add(held.table().name());
      }
      edits.addAll(left);
      statements.addAll(HistorySql.of(table, left));
    }
  }

  public HistoryScript script() {
    return edits.isEmpty()
        ? HistoryScript.NONE
        : new HistoryScript(List.copyOf(edits), List.copyOf(statements));
  }

  /** Returns a history that the branch has written, and that is too large to be one. */
  public Optional<String> tooLarge() {
    return rows.all().stream()
        .filter(Held::isTooLarge)
        .map(held -> held.table().name())
        .filter(name -> !ToolTable.isRefilled(name))
        .findFirst();
  }

  /** Returns the histories from which the branch has deleted every row. */
  public List<String> emptied() {
    return emptied;
  }

  public boolean isOfVersion(long version) {
    return rows.isOfVersion(version);
  }

  public List<Edit> edits() {
    return edits;
  }

  ToolRows rows() {
    return rows;
  }

  List<RowChange> othersIn(String table) {
    return others.get(table);
  }

  boolean isPartlyMerged(String table) {
    return partlyMerged.contains(table);
  }

  private List<Edit> refills(
      ToolTable table, List<Row> base, List<RowChange> own, ContentTypes types) {
    String name = table.table().name();
    Set<List<Optional<String>>> known =
        base.stream()
            .flatMap(row -> types.byName(table, row).stream())
            .map(table::name)
            .collect(Collectors.toCollection(HashSet::new));
    List<Row> added = new ArrayList<>();
    for (RowChange change : own) {
      Bytes after = change.after();
      Optional<Row> inserted =
          after == null || change.foundRow()
              ? Optional.empty()
              : types.byName(table, table.decode(after));
      if (inserted.filter(row -> known.add(table.name(row))).isPresent()) {
        added.add(
            name.equals(ToolTable.KNEX_LOCK)
                ? inserted.orElseThrow().with("is_locked", "0")
                : inserted.orElseThrow());
      } else {
        others.put(name, change);
      }
    }
    return added.stream().sorted(table.order()).map(row -> new Edit(name, null, row)).toList();
  }

  private static List<Edit> listings(
      ToolTable table, List<Row> base, List<RowChange> own, List<Edit> merged) {
    String name = table.table().name();
    List<Edit> edits = new ArrayList<>();
    List<Row> added = new ArrayList<>();
    Set<Row> kept = new HashSet<>(base);
    for (RowChange change : own) {

      Row before =
          change.before() != null
              ? table.decode(change.before())
              : change.foundRow() ? lost(table.decodeKey(change.key()), merged) : null;
      Row after = change.after() == null ? null : table.decode(change.after());
      kept.remove(before);
      if (before != null && after != null && table.name(before).equals(table.name(after))) {
        edits.add(new Edit(name, before, table.same(before, after) ? before : after));
        continue;
      }
      if (before != null) {
        edits.add(new Edit(name, before, null));
      }
      if (after != null) {
        added.add(after);
      }
    }
    edits.sort(Comparator.comparing(edit -> Objects.requireNonNull(edit.before()), table.order()));
    added.stream().sorted(table.order()).forEach(row -> edits.add(new Edit(name, null, row)));
    Set<List<Optional<String>>> touched = HistoryMerge.byName(table, edits).keySet();
    kept.stream()
        .filter(row -> touched.contains(table.name(row)))
        .sorted(table.order())
        .forEach(row -> edits.add(new Edit(name, row, row)));
    return edits;
  }

  /**
   * A history that is still fed loses the row that a write found, if only by the branch's merge.
   */
  private static Row lost(Row key, List<Edit> merged) {
    return merged.stream()
        .flatMap(edit -> Stream.ofNullable(edit.before()))
        .filter(row -> row.cells().containsAll(key.cells()))
        .findFirst()
        .orElse(key);
  }

  /** Leaves out each migration that stands as the branch's own merge has left it. */
  private static List<Edit> unmerged(ToolTable table, List<Edit> own, List<Edit> merged) {
    var theirs = HistoryMerge.byName(table, merged);
    var ours = HistoryMerge.byName(table, own);
    return own.stream()
        .filter(edit -> {
          List<Optional<String>> name = HistoryMerge.nameOf(table, edit);
          List<Edit> given = changing(theirs.get(name));
          List<Edit> made = changing(ours.get(name));
          return !theirs.containsKey(name)
              || given.size() != made.size()
              || !HistoryMerge.sameRows(
                  table, HistoryMerge.afters(given), HistoryMerge.afters(made));
        })
        .toList();
  }

  private static List<Edit> changing(List<Edit> edits) {
    return edits.stream().filter(Edit::changesRow).toList();
  }
}
