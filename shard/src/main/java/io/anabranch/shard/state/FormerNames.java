package io.anabranch.shard.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that tables and columns have given up. A transaction from before then may still mean
 * the former owner by such a name, however many swaps later another takes it.
 *
 * @param names oldest first
 * @param forgottenAt the schema version that was the first without any name that is no longer
 *     listed
 */
record FormerNames(List<Former> names, long forgottenAt) {
  static final FormerNames NONE = new FormerNames(List.of(), 0);
  static final int MOST_KEPT = 1024;

  /**
   * A name and its owner's id.
   *
   * @param table the table of a column, or null for the name of a table
   */
  record Name(String text, long owner, @Nullable TableId table) {}

  /** A name, and the first schema version in which its owner no longer had it. */
  record Former(Name name, long lostAt) {}

  /** Returns these and the names that a visible change frees, which makes the given version. */
  FormerNames after(SchemaChange change, long version) {
    var next = new ArrayList<>(names);
    for (TableChange table : change.tables()) {
      Set<Name> kept = new HashSet<>(namesAfter(table).toList());
      namesBefore(table)
          .filter(name -> !kept.contains(name))
          // The name of a table that is gone stands for those of its columns.
          .filter(name -> name.table() == null || table instanceof TableChange.Altered)
          .forEach(name -> next.add(new Former(name, version)));
    }
    int excess = next.size() - MOST_KEPT;
    return excess <= 0
        ? new FormerNames(next, forgottenAt)
        : new FormerNames(
            List.copyOf(next.subList(excess, next.size())), next.get(excess - 1).lostAt());
  }

  /**
   * Returns the first version from which on no name that a table gains in a change has had another
   * owner, or 0 if none ever had.
   */
  long unambiguousSince(TableChange change) {
    Set<Name> had = new HashSet<>(namesBefore(change).toList());
    return namesAfter(change)
        .filter(name -> !had.contains(name))
        .mapToLong(this::lostByOthersAt)
        .max()
        .orElse(0);
  }

  private long lostByOthersAt(Name taken) {
    return names.stream()
        .filter(former ->
            former.name().text().equals(taken.text())
                && Objects.equals(former.name().table(), taken.table())
                && former.name().owner() != taken.owner())
        .mapToLong(Former::lostAt)
        .reduce(forgottenAt, Math::max);
  }

  private static Stream<Name> namesBefore(TableChange change) {
    return switch (change) {
      case TableChange.Created _ -> Stream.empty();
      case TableChange.Dropped(Table before) -> namesOf(before);
      case TableChange.Altered altered -> namesOf(altered.before());
    };
  }

  private static Stream<Name> namesAfter(TableChange change) {
    return switch (change) {
      case TableChange.Created(Table after) -> namesOf(after);
      case TableChange.Dropped _ -> Stream.empty();
      case TableChange.Altered altered -> namesOf(altered.after());
    };
  }

  private static Stream<Name> namesOf(Table table) {
    return Stream.concat(
        Stream.of(new Name(table.name(), table.id().value(), null)),
        table.columns().stream().map(column -> nameOf(column, table)));
  }

  private static Name nameOf(Column column, Table table) {
    return new Name(column.name(), column.id().value(), table.id());
  }
}
