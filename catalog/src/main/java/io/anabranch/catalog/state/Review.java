package io.anabranch.catalog.state;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.Waiver;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an approver is told about a merge, besides its SQL.
 *
 * @param repeats a sentence for each rewrite that an earlier merge made too
 * @param rows null if the branch cluster did not answer
 * @param waivingUsers whose requests added a waiver; null if there is none
 */
public record Review(
    Set<Waiver> waived,
    List<String> repeats,
    @Nullable Rows rows,
    @Nullable Set<String> waivingUsers) {
  /** Stands for the review of a merge that was refused, or requested by an older version. */
  public static final Review NONE = new Review(Set.of(), List.of(), Rows.NONE, null);

  /**
   * What the branch's shards last said of its rows.
   *
   * @param backfills a sentence for each
   * @param misfits the first of them
   * @param lostHistory the tables that have had no own rows since a reset, of which any may be a
   *     migration tool's; null if there are none
   */
  public record Rows(
      List<MergeStatus.OwnRows> own,
      List<String> backfills,
      long misfitCount,
      List<Failure.ShardMisfit> misfits,
      @Nullable List<String> lostHistory) {
    public static final Rows NONE = new Rows(List.of(), List.of(), 0, List.of(), null);

    /** Returns what is left after a reset that discarded own rows of these history tables. */
    public Rows withLostHistory(List<String> tables) {
      List<MergeStatus.OwnRows> others =
          own.stream().filter(rows -> !tables.contains(rows.table())).toList();
      List<String> all =
          Stream.concat(tablesWithLostHistory().stream(), tables.stream()).distinct().toList();
      return new Rows(others, backfills, misfitCount, misfits, all);
    }

    public List<String> tablesWithLostHistory() {
      return lostHistory == null ? List.of() : lostHistory;
    }
  }

  public Review with(Rows newer) {
    return new Review(waived, repeats, newer, waivingUsers);
  }

  /** Returns this review as it replaces that of an open merge, at a user's request. */
  public Review after(Review earlier, String user) {
    Set<String> users = new TreeSet<>(earlier.waivedBy());
    if (!earlier.waived.containsAll(waived)) {
      users.add(user);
    }
    return new Review(waived, repeats, rows, users.isEmpty() ? null : users);
  }

  public Set<String> waivedBy() {
    return waivingUsers == null ? Set.of() : waivingUsers;
  }

  /** Returns a sentence for each thing that the waivers let pass. */
  public List<String> setAside() {
    return Stream.concat(
            repeats.stream(),
            rows != null && waived.contains(Waiver.WITHOUT_ROWS)
                ? rows.backfills().stream()
                : Stream.of())
        .toList();
  }
}
