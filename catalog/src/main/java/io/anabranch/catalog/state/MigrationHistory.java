package io.anabranch.catalog.state;

import com.google.common.collect.Sets;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Recordings;
import io.anabranch.api.Recordings.Mark;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of whether a branch's list of migrations can be copied to production. Its rows alone
 * do not say whether they were copied before, nor which merge each went with.
 */
public final class MigrationHistory {
  private MigrationHistory() {}

  /**
   * Returns the request for a branch's own writes, with its tools' histories and those that a
   * review names.
   */
  public static Summarize summarize(CatalogState state, Branch branch, Review review) {
    Set<String> tables = new TreeSet<>(review.historyTables());
    state.schema(branch.id()).tables().stream()
        .filter(table -> TablePurpose.of(table) == TablePurpose.HISTORY)
        .forEach(table -> tables.add(table.name()));
    return new Summarize(branch.id(), tables);
  }

  /** Does the same for the review of the branch's latest merge. */
  public static Summarize summarize(CatalogState state, Branch branch) {
    return summarize(
        state, branch, state.latestMerge(branch.id()).map(Merge::review).orElse(Review.NONE));
  }

  public static Recordings of(
      CatalogState state,
      Branch branch,
      List<Recordings.LeftBehind> left,
      List<Set<String>> unordered,
      Map<String, OwnHistory> histories,
      @Nullable Map<String, List<Map<String, String>>> ownKeys) {
    List<Merge> own = mergesOf(state, branch.id());
    List<Merge> others =
        state.merges().values().stream()
            .filter(merge -> !merge.branch().equals(branch.id()))
            .filter(merge -> merge.isOpen() || ended(merge).isAfter(branch.created().time()))
            .toList();
    return new Recordings(
        Stream.concat(marksIn(own).stream(), begunIn(own)).toList(),
        rowsIn(others.stream()),
        state.merges().sequencedValues().reversed().stream()
            .filter(
                merge -> merge.state() == State.REVERTED && mayHaveShared(merge, branch.id(), own))
            .map(merge -> new Recordings.Reverted(merge.id(), merge.branchName()))
            .findFirst()
            .orElse(null),
        rowsIn(others.stream().filter(merge -> merge.migrations().isApart(branch.id()))),
        lostTables(own, histories),
        Sets.union(rolledBackSince(state, branch), builtOn(own, histories)),
        left,
        unordered,
        true,
        ownKeys);
  }

  /**
   * If production lacks what a recording was about to commit, nothing tells whether it never did or
   * was rolled back. So it counts as recorded.
   */
  private static Stream<Mark> begunIn(List<Merge> own) {
    return own.stream()
        .flatMap(merge -> Stream.ofNullable(merge.migrations().begun()))
        .flatMap(List::stream);
  }

  /** Production was at each of these versions, so it has rolled back any that is above its own. */
  private static Set<Long> builtOn(List<Merge> own, Map<String, OwnHistory> histories) {
    Set<Long> versions = new TreeSet<>();
    histories.values().forEach(history -> versions.addAll(history.replaced()));
    marksIn(own).stream().map(Mark::rolledBack).filter(Objects::nonNull).forEach(versions::remove);
    return versions;
  }

  /** A branch that is made between a rollback's merge and its recording has the old version too. */
  private static Set<Long> rolledBackSince(CatalogState state, Branch branch) {
    Instant created = branch.created().time();
    return state.merges().values().stream()
        .filter(merge -> !merge.branch().equals(branch.id()))
        .filter(merge -> {
          Instant recordedAt = merge.migrations().recordedAt();
          return recordedAt != null && !recordedAt.isBefore(created);
        })
        .flatMap(merge -> marksIn(List.of(merge)).stream())
        .map(Mark::rolledBack)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the edited branches that have no edit in common with a merge. Where a tool keeps only
   * its present version, a branch that ran the merge's migration and went on has the same rows as
   * one that undid it again, so only this tells them apart.
   */
  public static List<DatabaseId> apartFrom(CatalogState state, Merge merge, MergeResult diff) {
    Set<String> objects =
        diff.changes().stream().map(MergeResult.Change::object).collect(Collectors.toSet());
    if (objects.isEmpty() || ownTables(merge).noneMatch(MigrationTables::keepsOnlyHeads)) {
      return List.of();
    }
    return state.branches().values().stream()
        .filter(branch -> !branch.definition().editors().isEmpty())
        .filter(branch ->
            state
                .diffIfAny(branch)
                .filter(other ->
                    other.changes().stream().noneMatch(change -> objects.contains(change.object())))
                .isPresent())
        .map(Branch::id)
        .toList();
  }

  /**
   * Adds to each merge that is yet to be recorded the older branches that have been edited since,
   * and share none of its edits.
   */
  public static void noteApart(Draft draft) {
    noteApart(draft, _ -> true);
  }

  /** Does so for a branch that is about to be rebased, and will then look like a stacked one. */
  public static void rebasing(Draft draft, DatabaseId branch) {
    noteApart(draft, branch::equals);
  }

  private static void noteApart(Draft draft, Predicate<DatabaseId> judged) {
    CatalogState state = draft.state();
    Map<DatabaseId, Divergence> known = new HashMap<>();
    for (Merge merge : state.merges().values()) {
      if (merge.state() != State.MERGED
          || merge.migrations().recordedAt() != null
          || ownTables(merge).noneMatch(MigrationTables::keepsOnlyHeads)) {
        continue;
      }
      Set<String> objects =
          merge.proposal().changes().stream().map(Diff.Change::object).collect(Collectors.toSet());
      List<DatabaseId> apart =
          state.branches().values().stream()
              .filter(branch ->
                  merge.migrations().isApart(branch.id())
                      || (judged.test(branch.id())
                          && !branch.definition().editors().isEmpty()
                          && known
                              .computeIfAbsent(branch.id(), _ -> Divergence.of(state, branch))
                              .leavesToProduction(objects)))
              .map(Branch::id)
              .toList();
      if (!apart.stream().allMatch(merge.migrations()::isApart)) {
        draft.put(merge.with(merge.migrations().withApart(apart)));
      }
    }
  }

  /** The objects that each side has changed since a branch's base, alike or not. */
  private record Divergence(Set<String> production, Set<String> branch) {
    static Divergence of(CatalogState state, Branch branch) {
      long version = branch.definition().baseVersion();
      try {
        Schema base = state.production().at(version);
        return new Divergence(
            objects(base, state.production().since(version)),
            objects(base, branch.definition().edits()));
      } catch (SqlException _) {
        // Such a branch can be neither merged nor recorded, and must stop no other.
        return new Divergence(Set.of(), Set.of());
      }
    }

    private static Set<String> objects(Schema base, SchemaChange change) {
      return ThreeWayMerge.script(base, change).stream()
          .map(MergeResult.Change::object)
          .collect(Collectors.toSet());
    }

    boolean leavesToProduction(Set<String> objects) {
      return !Collections.disjoint(production, objects) && Collections.disjoint(branch, objects);
    }
  }

  /** Notes that the branch's history was recorded after this merge had been requested. */
  public static void recorded(Draft draft, Merge merge, List<Mark> marks) {
    List<Merge> own = mergesOf(draft.state(), merge.branch());
    Set<Long> rows = marks.stream().map(Mark::row).collect(Collectors.toSet());
    List<Mark> all = new ArrayList<>(marksIn(own));
    begunIn(own).forEach(all::add);
    all.removeIf(mark -> rows.contains(mark.row()));
    all.addAll(marks);
    all.subList(0, Math.max(0, all.size() - Recordings.MOST_MARKS)).clear();
    for (Merge each : own) {
      boolean covered = each.id() < merge.id() && each.migrations().recordedAt() == null;
      if (each.id() == merge.id()
          || covered
          || each.migrations().recorded() != null
          || each.migrations().begun() != null) {
        draft.put(
            each.with(
                each.migrations()
                    .withRecorded(each.id() == merge.id() ? List.copyOf(all) : null, draft.now())));
      }
    }
  }

  /** Notes that a reset is about to discard a branch's own rows of these tables. */
  public static void discarding(Draft draft, Branch branch, List<String> tables) {
    if (!branch.definition().edits().isEmpty()) {
      draft.put(branch.with(branch.definition().withResetHistory(tables)));
    }
    List<Merge> own = mergesOf(draft.state(), branch.id());
    List<String> known = tables.stream().filter(MigrationTables::isKnown).toList();
    for (Merge merge : own) {
      Merge.Migrations before = merge.migrations();
      if (merge.state() != State.MERGED || before.recordedAt() != null) {
        continue;
      }
      Merge noted = merge;
      List<String> lost =
          Stream.concat(before.lostTables().stream(), ownTables(merge).filter(tables::contains))
              .distinct()
              .toList();
      // A release before scopes noted no recordings, so any of its merges may have had one.
      if (!lost.isEmpty() && (merge.scope() != null || merge.id() == own.getLast().id())) {
        noted = noted.with(before.withLost(lost));
      }
      if (merge.id() == own.getLast().id() && !known.isEmpty()) {
        noted = noted.with(merge.review().with(rowsOf(merge).withLostHistory(known)));
      }
      draft.put(noted);
    }
  }

  /**
   * Returns a merge that is about to be reverted, with the branches that may have run the same
   * migration: before the merge, giving their own edit up for production's, or after it, to no
   * effect.
   */
  public static Merge reverting(CatalogState state, Merge merge, SchemaChange revert) {
    Set<TableId> tables = revert.tables().stream().map(TableChange::id).collect(Collectors.toSet());
    Instant recordedAt = merge.migrations().recordedAt();
    Long onto = merge.migrations().onto();
    List<DatabaseId> under =
        state.branches().values().stream()
            .filter(branch -> recordedAt == null || branch.created().time().isBefore(recordedAt))
            .filter(branch -> onto == null || branch.definition().baseVersion() > onto)
            .filter(branch ->
                state.production().changesSince(branch.definition().baseVersion()).stream()
                    .flatMap(change -> change.tables().stream())
                    .noneMatch(table -> tables.contains(table.id())))
            .map(Branch::id)
            .toList();
    return merge.with(merge.migrations().withUnder(under));
  }

  /** A branch that has merged in between may have failed to take production's schema. */
  private static boolean mayHaveShared(Merge reverted, DatabaseId branch, List<Merge> own) {
    return reverted.branch().equals(branch)
        || reverted.migrations().under().contains(branch)
        || own.stream()
            .filter(merge -> merge.state() == State.MERGED && !merge.proposal().changes().isEmpty())
            .map(MigrationHistory::ended)
            .max(Comparator.naturalOrder())
            .filter(reverted.signatures().requested().time()::isBefore)
            .filter(ended(reverted)::isAfter)
            .isPresent();
  }

  private static Set<String> lostTables(List<Merge> own, Map<String, OwnHistory> histories) {
    Set<String> lost = new TreeSet<>();
    own.reversed().stream()
        .findFirst()
        .filter(merge -> merge.state() == State.MERGED && merge.migrations().recordedAt() == null)
        .ifPresent(merge -> lost.addAll(merge.review().erasedHistories(histories)));
    own.forEach(merge -> lost.addAll(merge.migrations().lostTables()));
    own.reversed().stream()
        .filter(merge -> merge.state() == State.MERGED)
        .findFirst()
        .ifPresent(merge -> lost.addAll(rowsOf(merge).tablesWithLostHistory()));
    return lost;
  }

  private static Review.Rows rowsOf(Merge merge) {
    return Objects.requireNonNullElse(merge.review().rows(), Review.Rows.NONE);
  }

  private static Stream<String> ownTables(Merge merge) {
    return rowsOf(merge).own().stream().map(MergeStatus.OwnRows::table);
  }

  private static Set<Long> rowsIn(Stream<Merge> merges) {
    return merges
        .flatMap(merge -> marksIn(List.of(merge)).stream())
        .map(Mark::row)
        .collect(Collectors.toSet());
  }

  private static List<Mark> marksIn(List<Merge> merges) {
    return merges.stream()
        .map(merge -> merge.migrations().recorded())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(List.of());
  }

  public static List<Merge> mergesOf(CatalogState state, DatabaseId branch) {
    return state.merges().values().stream().filter(merge -> merge.branch().equals(branch)).toList();
  }

  private static Instant ended(Merge merge) {
    return Objects.requireNonNull(merge.standing().ended());
  }
}
