package io.anabranch.catalog.state;

import com.google.common.collect.Sets;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Waiver;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an approver is told about a merge, besides its SQL.
 *
 * @param repeats a sentence for each rewrite that an earlier merge made too
 * @param rows null if the branch cluster did not answer
 * @param waivingUsers whose requests added a waiver; null if there is none
 * @param namedHistory the tables that its request named as a migration tool's; null if there is
 *     none
 * @param histories what the branch had done to each history at the request; null before version 6,
 *     or if the branch cluster did not answer
 */
public record Review(
    Set<Waiver> waived,
    List<String> repeats,
    @Nullable Rows rows,
    @Nullable Set<String> waivingUsers,
    @Nullable Set<String> namedHistory,
    @Nullable Map<String, OwnHistory> histories) {
  /** Stands for the review of a merge that was refused, or requested by an older version. */
  public static final Review NONE = new Review(Set.of(), List.of(), Rows.NONE, null, null, null);

  /** Stands for the review of a branch with no request, until its shards have answered. */
  public static final Review UNANSWERED = new Review(Set.of(), List.of(), null, null, null, null);

  /**
   * What the branch's shards last said of its rows.
   *
   * @param backfills a sentence for each of the first tables in which a migration's rows stay
   *     behind
   * @param misfits the first of them
   * @param lostHistory the tables that have had no own rows since a reset, of which any may be a
   *     migration tool's; null if there are none
   * @param left those tables; null if an earlier release made the review, or nothing did
   */
  public record Rows(
      List<MergeStatus.OwnRows> own,
      List<String> backfills,
      long misfitCount,
      List<Failure.ShardMisfit> misfits,
      @Nullable List<String> lostHistory,
      @Nullable List<LeftRows> left) {
    public static final Rows NONE = new Rows(List.of(), List.of(), 0, List.of(), null, null);

    /** Returns what is left after a reset that discarded own rows of these history tables. */
    public Rows withLostHistory(List<String> tables) {
      List<MergeStatus.OwnRows> others =
          own.stream().filter(rows -> !tables.contains(rows.table())).toList();
      List<String> all =
          Stream.concat(tablesWithLostHistory().stream(), tables.stream()).distinct().toList();
      return new Rows(others, backfills, misfitCount, misfits, all, left);
    }

    public List<String> tablesWithLostHistory() {
      return lostHistory == null ? List.of() : lostHistory;
    }
  }

  public Review with(Rows newer) {
    return new Review(waived, repeats, newer, waivingUsers, namedHistory, histories);
  }

  public Review withHistories(Map<String, OwnHistory> own) {
    return new Review(waived, repeats, rows, waivingUsers, namedHistory, own);
  }

  /** Returns what the branch had done to a history at the request, if that is known. */
  public Optional<OwnHistory> history(String table) {
    return Optional.ofNullable(histories).map(all -> all.getOrDefault(table, OwnHistory.NONE));
  }

  /** Returns the histories that have lost rows since the request. */
  public Set<String> erasedHistories(Map<String, OwnHistory> now) {
    Set<String> erased = new TreeSet<>();
    if (histories != null) {
      for (String table : Sets.union(histories.keySet(), now.keySet())) {
        if (now.getOrDefault(table, OwnHistory.NONE)
            .hasLostRowsSince(history(table).orElseThrow())) {
          erased.add(table);
        }
      }
    }
    return erased;
  }

  /** Returns this review as it replaces that of an open merge, at a user's request. */
  public Review after(Review earlier, String user) {
    Set<String> users = new TreeSet<>(earlier.waivedBy());
    if (!earlier.waivesAllOf(this)) {
      users.add(user);
    }
    return new Review(
        waived, repeats, rows, users.isEmpty() ? null : users, namedHistory, histories);
  }

  private boolean waivesAllOf(Review other) {
    return waived.containsAll(other.waived) && historyTables().containsAll(other.historyTables());
  }

  /** Returns whether an approval of this review holds for another. */
  public boolean covers(Review other) {
    return waivesAllOf(other) && (rows == null || leftTables().containsAll(other.leftTables()));
  }

  public Set<String> historyTables() {
    return namedHistory == null ? Set.of() : namedHistory;
  }

  /** Returns whether the branch's writes were looked at. */
  public boolean hasVerdict() {
    return rows != null && rows.left() != null;
  }

  public List<LeftRows> left() {
    return rows == null || rows.left() == null ? List.of() : rows.left();
  }

  public Set<TableId> leftTables() {
    return left().stream().map(LeftRows::table).collect(Collectors.toSet());
  }

  /** Returns how many rows of a table the branch had written. */
  public long ownRows(String table) {
    return (rows == null ? Rows.NONE : rows)
        .own().stream()
            .filter(own -> own.table().equals(table))
            .mapToLong(MergeStatus.OwnRows::rows)
            .sum();
  }

  public Set<String> waivedBy() {
    return waivingUsers == null ? Set.of() : waivingUsers;
  }

  /** Returns a sentence for each thing that needs a waiver, or that the request set aside. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(repeats);
    historyTables().stream()
        .sorted()
        .map(
            "The request names %s as a migration tool's table, so its rows are not checked."
                ::formatted)
        .forEach(warnings::add);
    if (rows == null) {
      warnings.add("The branch cluster did not answer, so the branch's rows were not looked at.");
    } else {
      warnings.addAll(rows.backfills());
    }
    return warnings;
  }
}
