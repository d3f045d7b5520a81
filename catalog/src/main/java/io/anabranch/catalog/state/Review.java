package io.anabranch.catalog.state;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.Waiver;
import io.anabranch.merge.Warnings;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an approver is told about a merge, besides its SQL.
 *
 * @param repeats a sentence for each rewrite that an earlier merge made too
 * @param rows null if the branch cluster did not answer
 * @param waivingUsers whose requests added a waiver; null if there is none
 * @param namedHistory the tables that its request named as a migration tool's; null if there is
 *     none
 * @param histories set only by 0.5.0, if the branch cluster answered
 * @param carried the history and seed rows that commit with the swap; null if there is none
 */
public record Review(
    Set<Waiver> waived,
    List<String> repeats,
    @Nullable Rows rows,
    @Nullable Set<String> waivingUsers,
    @Nullable Set<String> namedHistory,
    @Nullable Map<String, OwnHistory> histories,
    @Nullable HistoryScript carried) {
  /** Stands for the review of a merge that was refused, or requested by an older version. */
  public static final Review NONE =
      new Review(Set.of(), List.of(), Rows.NONE, null, null, null, null);

  /** Stands for the review of a branch with no request, until its shards have answered. */
  public static final Review UNANSWERED =
      new Review(Set.of(), List.of(), null, null, null, null, null);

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

    public List<String> tablesWithLostHistory() {
      return lostHistory == null ? List.of() : lostHistory;
    }
  }

  public Review with(Rows newer) {
    return new Review(waived, repeats, newer, waivingUsers, namedHistory, histories, carried);
  }

  public Review with(HistoryScript script) {
    return new Review(
        waived,
        repeats,
        rows,
        waivingUsers,
        namedHistory,
        histories,
        script.isEmpty() ? null : script);
  }

  public Review waiving(Waiver waiver) {
    Set<Waiver> all = EnumSet.of(waiver);
    all.addAll(waived);
    return new Review(all, repeats, rows, waivingUsers, namedHistory, histories, carried);
  }

  public HistoryScript script() {
    return carried == null ? HistoryScript.NONE : carried;
  }

  /** Returns whether 0.5.0 made it, of a branch that had written a history. */
  public boolean leavesHistoryBehind() {
    return histories != null && !histories.isEmpty();
  }

  /** Returns this review as it replaces that of an open merge, at a user's request. */
  public Review after(Review earlier, String user) {
    Set<String> users = new TreeSet<>(earlier.waivedBy());
    if (!earlier.waivesAllOf(this)) {
      users.add(user);
    }
    return new Review(
        waived, repeats, rows, users.isEmpty() ? null : users, namedHistory, histories, carried);
  }

  private boolean waivesAllOf(Review other) {
    return waived.containsAll(other.waived) && historyTables().containsAll(other.historyTables());
  }

  /** Returns whether an approval of this review holds for another. */
  public boolean covers(Review other) {
    return waivesAllOf(other)
        && script().statements().equals(other.script().statements())
        && (rows == null || leftTables().containsAll(other.leftTables()));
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

  public Set<String> waivedBy() {
    return waivingUsers == null ? Set.of() : waivingUsers;
  }

  /** Returns a diff's warning as it holds under this review. */
  public String restated(String warning) {
    return waived.contains(Waiver.OVERLAP) ? Warnings.withOverlap(warning) : warning;
  }

  /** Returns a sentence for each thing that needs a waiver, or that the request set aside. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(repeats);
    if (waived.contains(Waiver.ALLOW_BREAKING)) {
      warnings.add("The request allows the merge to break statements that production still runs.");
    }
    if (waived.contains(Waiver.OVERLAP)) {
      warnings.add(
          "The request asks for an overlap: old names and fills work from the swap until merge finish, and no other change can take those tables.");
    }
    warnings.addAll(script().warnings());
    historyTables().stream()
        .sorted()
        .map(
            "The request names %s as a migration tool's table, so the rows that the branch wrote there are merged as statements."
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
