package io.anabranch.shard.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns these and the names that a change frees, which makes the given version. */
  FormerNames after(SchemaChange change, long version) {
    var next = new ArrayList<>(names);
    NameChanges.in(change).lost().forEach(name -> next.add(new Former(name, version)));
    int excess = next.size() - MOST_KEPT;
    return excess <= 0
        ? new FormerNames(next, forgottenAt)
        : new FormerNames(
            List.copyOf(next.subList(excess, next.size())), next.get(excess - 1).lostAt());
  }

  /**
   * Returns, for each table that gains a name which may have had another owner, the first version
   * from which on none of its new names has.
   */
  Map<TableId, Long> unambiguousSince(SchemaChange change) {
    NameChanges changes = NameChanges.in(change);
    Map<TableId, Long> since = new HashMap<>();
    if (forgottenAt > 0) {
      changes.gainers().forEach(table -> since.put(table, forgottenAt));
    }
    for (Former former : names) {
      changes
          .takersOf(former.name())
          .forEach(table -> since.merge(table, former.lostAt(), Math::max));
    }
    return since;
  }
}
