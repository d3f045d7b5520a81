package io.anabranch.catalog.state;

import io.anabranch.api.Diff;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a branch has done to migration tools' tables, and the statements that say the same. Those of
 * its seed rows come before them.
 *
 * @param edits in the order of the statements, table by table
 */
public record HistoryScript(List<Edit> edits, List<Diff.Change> statements) {
  public static final HistoryScript NONE = new HistoryScript(List.of(), List.of());

  /** A column's value as text, in UTC. */
  public record Cell(String column, @Nullable String text) {}

  /** A row by the names of its columns, so that it outlasts changes of its table. */
  public record Row(List<Cell> cells) {
    public Optional<Cell> cell(String column) {
      return cells.stream().filter(cell -> cell.column().equals(column)).findFirst();
    }

    public Optional<String> text(String column) {
      return cell(column).map(Cell::text);
    }

    public Row with(String column, @Nullable String text) {
      return new Row(
          cells.stream()
              .map(cell -> cell.column().equals(column) ? new Cell(column, text) : cell)
              .toList());
    }
  }

  /**
   * One row before and after. If both are the same it is left as it is, and only says what the
   * table held for a migration that the branch has touched.
   */
  public record Edit(String table, @Nullable Row before, @Nullable Row after) {
    public Edit reversed() {
      return new Edit(table, after, before);
    }

    public boolean changesRow() {
      return !Objects.equals(before, after);
    }
  }

  public boolean isEmpty() {
    return edits.isEmpty() && statements.isEmpty();
  }

  public List<Diff.Change> seeds() {
    return statements.stream().filter(HistoryScript::isSeed).toList();
  }

  public HistoryScript withSeeds(List<Diff.Change> seeds) {
    return new HistoryScript(
        edits,
        Stream.concat(seeds.stream(), statements.stream().filter(change -> !isSeed(change)))
            .toList());
  }

  private static boolean isSeed(Diff.Change change) {
    return change.object().startsWith(Diff.SEEDS);
  }

  /** Returns the tools' tables that it changes. */
  public List<String> tables() {
    return edits.stream().filter(Edit::changesRow).map(Edit::table).distinct().toList();
  }

  /** Returns a warning for each history that ends up shorter. */
  public List<String> warnings() {
    Map<String, Integer> lost = new TreeMap<>();
    for (Edit edit : edits) {
      lost.merge(
          edit.table(),
          (edit.after() == null ? 1 : 0) - (edit.before() == null ? 1 : 0),
          Integer::sum);
    }
    return lost.entrySet().stream()
        .filter(table -> table.getValue() > 0)
        .map(table ->
            "This merge strikes %d of the rows of %s out, so the tool may run those migrations again."
                .formatted(table.getValue(), table.getKey()))
        .toList();
  }

  /** Returns whether both list the same migrations. Tests may add to a tool's other tables. */
  public boolean listsLike(HistoryScript other) {
    return listings().equals(other.listings());
  }

  private List<Diff.Change> listings() {
    return statements.stream().filter(change -> change.object().startsWith(Diff.HISTORY)).toList();
  }
}
