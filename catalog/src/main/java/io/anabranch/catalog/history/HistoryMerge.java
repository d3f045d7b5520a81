package io.anabranch.catalog.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.anabranch.api.Diff;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.history.ToolRows.Held;
import io.anabranch.catalog.state.HistoryScript.Edit;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies edits of tools' tables to production's rows as they are now. There is one rule: for each
 * migration that the edits touch, production must hold just the rows that they started from.
 */
public final class HistoryMerge {
  static final String ADVICE = "run it on a new branch";

  /** What the edits come to in one table. The new rows still have the branch's serial values. */
  static final class Outcome {
    final ToolTable table;
    final List<Row> present;
    final Set<Integer> deleted = new TreeSet<>();

    /** The places of the rows of migrations that were undone and run again, to the same row. */
    final Set<Integer> redone = new TreeSet<>();

    final List<Row> updated = new ArrayList<>();
    final List<Row> inserted = new ArrayList<>();

    private Outcome(ToolTable table, List<Row> present) {
      this.table = table;
      this.present = present;
    }

    Stream<Row> remaining() {
      return Stream.concat(
          IntStream.range(0, present.size())
              .filter(i -> !deleted.contains(i))
              .mapToObj(present::get),
          updated.stream());
    }
  }

  /** Whether edits that are made already pass. */
  private final boolean lenient;

  private final ContentTypes types = new ContentTypes();
  private final SequencedMap<String, Outcome> outcomes = new LinkedHashMap<>();
  private final List<Edit> applied = new ArrayList<>();
  private final List<Diff.Conflict> conflicts = new ArrayList<>();

  private HistoryMerge(boolean lenient) {
    this.lenient = lenient;
  }

  /**
   * Applies a branch's edits.
   *
   * @param change what its merge does to production's present schema
   */
  public static HistoryMerge of(
      List<Edit> edits, ToolRows production, Schema present, SchemaChange change) {
    return new HistoryMerge(false).run(edits, production, change.applyTo(present), change);
  }

  /** Takes a merge's edits back, but for those that somebody has taken back already. */
  public static HistoryMerge reverting(List<Edit> applied, ToolRows production, Schema present) {
    return new HistoryMerge(true)
        .run(applied.stream().map(Edit::reversed).toList(), production, present, SchemaChange.NONE);
  }

  /** Returns whether production's rows are as these edits would leave them. */
  public static boolean isMade(List<Edit> edits, ToolRows production, Schema present) {
    HistoryMerge merge = new HistoryMerge(true).run(edits, production, present, SchemaChange.NONE);
    return merge.applied.isEmpty()
        && merge.conflicts.isEmpty()
        && edits.stream().allMatch(edit -> merge.outcomes.containsKey(edit.table()));
  }

  public List<Diff.Conflict> conflicts() {
    return conflicts;
  }

  /**
   * Adds the migrations that merges since the branch's base have undone and run again, or run and
   * undone. Their rows may be as they were, while the schema's objects are others.
   */
  public List<Diff.Conflict> conflicts(List<Edit> since) {
    List<Diff.Conflict> all = new ArrayList<>(conflicts);
    outcomes.forEach((name, outcome) -> {
      ToolTable table = outcome.table;
      var theirs =
          byName(
              table,
              since.stream()
                  .filter(edit -> edit.table().equals(name) && !table.isRefilled())
                  .toList());
      byName(table, applied.stream().filter(edit -> edit.table().equals(name)).toList())
          .asMap()
          .forEach((migration, own) -> {
            if (theirs.containsKey(migration)) {
              all.add(conflict(table, List.copyOf(own), befores(List.copyOf(own))));
            }
          });
    });
    return all;
  }

  /** Returns the edits of the migrations for which production's rows change. */
  public List<Edit> applied() {
    return applied;
  }

  /** Returns whether a table that the edits touch has rows left after them. */
  public boolean leavesRowsIn(String table) {
    Outcome outcome = outcomes.get(table);
    return outcome != null
        && (outcome.remaining().findAny().isPresent() || !outcome.inserted.isEmpty());
  }

  Collection<Outcome> outcomes() {
    return outcomes.values();
  }

  Optional<Outcome> outcome(String table) {
    return Optional.ofNullable(outcomes.get(table));
  }

  private HistoryMerge run(
      List<Edit> edits, ToolRows production, Schema schema, SchemaChange change) {
    Map<String, List<Edit>> byTable = new TreeMap<>(ContentTypes.first());
    edits.forEach(edit -> byTable.computeIfAbsent(edit.table(), _ -> new ArrayList<>()).add(edit));
    if (byTable.containsKey(ToolTable.PERMISSIONS)) {
      byTable.putIfAbsent(MigrationTables.CONTENT_TYPES, List.of());
    }
    byTable.forEach((name, own) -> {
      Table target = schema.findTable(name).orElse(null);
      Held held = target == null ? null : production.find(target.id()).orElse(null);
      if (target != null
          && (held == null || held.rows() != null)
          && own.stream().allMatch(edit -> fits(edit.after(), target))) {
        var outcome =
            new Outcome(new ToolTable(target), held == null ? List.of() : present(held, change));
        outcomes.put(name, outcome);
        apply(outcome, own);
      } else if (!ToolTable.isRefilled(name) && !(lenient && target == null)) {
        conflicts.add(
            new Diff.Conflict(
                Diff.HISTORY + name,
                "",
                "",
                "",
                "production's table " + name + " is gone, or can no longer take these rows",
                ADVICE));
      }
    });
    return this;
  }

  private static boolean fits(@Nullable Row row, Table table) {
    return row == null
        || row.cells().stream().allMatch(cell -> table.findColumn(cell.column()).isPresent());
  }

  /**
   * A migration that renames a model edits its content type, and the rows name that by the new
   * name.
   */
  private static List<Row> present(Held held, SchemaChange change) {
    if (ToolTable.isRefilled(held.table().name())
        && change.find(held.table().id()).orElse(null) instanceof TableChange.Altered altered) {
      var after = new ToolTable(altered.after());
      var translator = new Translator(altered.rows());
      try {
        return held.visibleRows().stream()
            .map(row -> after.decode(translator.translate(row).row()))
            .toList();
      } catch (SqlException _) {
        // That row is a misfit, which blocks the switch and is named there.
      }
    }
    return Objects.requireNonNull(held.rows()).stream()
        .map(new ToolTable(held.table())::decode)
        .toList();
  }

  private void apply(Outcome outcome, List<Edit> edits) {
    ToolTable table = outcome.table;
    ListMultimap<List<Optional<String>>, Integer> places = ArrayListMultimap.create();
    for (int i = 0; i < outcome.present.size(); i++) {
      types.add(table, outcome.present.get(i));
      int place = i;
      types
          .byName(table, outcome.present.get(i))
          .ifPresent(row -> places.put(table.name(row), place));
    }
    Set<List<Optional<String>>> due = new HashSet<>();
    byName(table, edits)
        .asMap()
        .forEach((name, own) -> {
          if (isDue(
              table,
              List.copyOf(own),
              places.get(name).stream().map(outcome.present::get).toList())) {
            due.add(name);
            if (own.stream().noneMatch(Edit::changesRow)) {
              outcome.redone.addAll(places.get(name));
            }
          }
        });
    for (Edit edit : edits) {
      List<Optional<String>> name = nameOf(table, edit);
      if (due.contains(name)) {
        applied.add(edit);
        if (edit.changesRow()) {
          write(outcome, edit, places.get(name));
        }
      }
    }
    renumber(outcome);
  }

  /**
   * Returns whether one migration's edits are to be made, and notes a conflict if they cannot be.
   */
  private boolean isDue(ToolTable table, List<Edit> edits, List<Row> present) {
    List<Row> before = befores(edits);
    List<Row> after = afters(edits);
    if (table.isRefilled()) {
      return before.isEmpty() == present.isEmpty();
    }
    if (lenient && sameRows(table, after, present)) {
      return false;
    }
    if (sameRows(table, before, present) && (lenient || !runsAgain(table, edits))) {
      return true;
    }
    conflicts.add(conflict(table, edits, present));
    return false;
  }

  /** A tool that chose its migrations before a rebase may run one that the rebase has brought. */
  private static boolean runsAgain(ToolTable table, List<Edit> edits) {
    Optional<Row> last =
        afters(edits.stream().filter(edit -> edit.before() != null).toList()).stream()
            .max(table.order());
    Optional<Row> next =
        afters(edits.stream().filter(edit -> edit.before() == null).toList()).stream().findFirst();
    return last.isPresent()
        && next.isPresent()
        && table.repeats(last.orElseThrow(), next.orElseThrow());
  }

  private static String shown(ToolTable table, List<Row> rows) {
    return rows.stream()
        .map(row ->
            table.content(row).stream()
                .map(cell -> Objects.toString(cell.text(), "NULL"))
                .collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", "));
  }

  private static Diff.Conflict conflict(ToolTable table, List<Edit> edits, List<Row> present) {
    String name = table.table().name();
    String reason =
        table.keepsOnlyThePresent()
            ? "both sides have moved the version in " + name
            : "both sides have run or undone migration "
                + String.join(
                    " ",
                    nameOf(table, edits.getFirst()).stream().flatMap(Optional::stream).toList());
    return new Diff.Conflict(
        Diff.HISTORY + name,
        shown(table, befores(edits)),
        shown(table, present),
        shown(table, afters(edits)),
        reason,
        ADVICE);
  }

  private static void write(Outcome outcome, Edit edit, List<Integer> places) {
    ToolTable table = outcome.table;
    Row before = edit.before();
    Row after = edit.after();
    if (before == null) {
      outcome.inserted.add(Objects.requireNonNull(after));
      return;
    }
    int place =
        places.stream()
            .filter(i ->
                !outcome.deleted.contains(i)
                    && (table.isRefilled() || table.same(before, outcome.present.get(i))))
            .max(Comparator.comparing(outcome.present::get, table.order()))
            .orElseThrow();
    outcome.deleted.add(place);
    if (after != null) {
      Row old = outcome.present.get(place);
      outcome.updated.add(
          new Row(
              after.cells().stream()
                  .map(cell ->
                      table.isNumbered(cell.column()) ? old.cell(cell.column()).orElse(cell) : cell)
                  .toList()));
    }
  }

  /** Gives each new row the next rank, and each run of the tool the next batch. */
  private static void renumber(Outcome outcome) {
    outcome
        .table
        .rank()
        .ifPresent(column -> {
          var last = new AtomicLong(highest(outcome.remaining(), column));
          outcome.inserted.replaceAll(
              row -> row.with(column, Long.toString(last.incrementAndGet())));
        });
    if (outcome.table.hasBatches()) {
      long last = highest(outcome.remaining(), ToolTable.BATCH);
      List<Optional<String>> runs =
          outcome.inserted.stream().map(row -> row.text(ToolTable.BATCH)).distinct().toList();
      outcome.inserted.replaceAll(row ->
          row.with(
              ToolTable.BATCH, Long.toString(last + 1 + runs.indexOf(row.text(ToolTable.BATCH)))));
    }
  }

  static long highest(Stream<Row> rows, String column) {
    return rows.mapToLong(row -> ToolTable.number(row, column)).reduce(0, Math::max);
  }

  /**
   * Returns a table's new and changed rows as they are stored. It takes the tables in their order.
   */
  List<Row> finished(Outcome outcome) {
    outcome.inserted.forEach(row -> types.add(outcome.table, row));
    return Stream.concat(outcome.updated.stream(), outcome.inserted.stream())
        .flatMap(row -> types.byId(outcome.table, row).stream())
        .toList();
  }

  static ListMultimap<List<Optional<String>>, Edit> byName(ToolTable table, List<Edit> edits) {
    return Multimaps.index(edits, edit -> nameOf(table, edit));
  }

  static List<Optional<String>> nameOf(ToolTable table, Edit edit) {
    return table.name(Objects.requireNonNull(edit.after() == null ? edit.before() : edit.after()));
  }

  private static List<Row> befores(List<Edit> edits) {
    return edits.stream().flatMap(edit -> Stream.ofNullable(edit.before())).toList();
  }

  static List<Row> afters(List<Edit> edits) {
    return edits.stream().flatMap(edit -> Stream.ofNullable(edit.after())).toList();
  }

  static boolean sameRows(ToolTable table, List<Row> one, List<Row> other) {
    List<Row> left = new ArrayList<>(other);
    for (Row row : one) {
      int match = Iterables.indexOf(left, each -> table.same(row, each));
      if (match < 0) {
        return false;
      }
      left.remove(match);
    }
    return left.isEmpty();
  }
}
