package io.anabranch.catalog.state;

import io.anabranch.api.AuditLog;
import io.anabranch.api.MergeStatus;
import io.anabranch.base.SqlException;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.Histories;
import io.anabranch.protocol.control.HistoryId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog knows, as an immutable value. Maps keep the order of first insertion.
 *
 * @param lastNumber the one counter behind every id, step, attempt and cut, so each of them only
 *     rises
 * @param soleSwitches by database, in the state file of a release that ran one at a time
 * @param switchesByTask null in such a file, until it is {@linkplain #upgraded upgraded}
 * @param usersVersion the order of the last change to the users
 * @param loss the last time that it gave up changes which all shards had lost, if it has
 * @param histories null in the state file of a release whose orders were plain counts
 * @param maskPolicy null until the first mask is set
 */
public record CatalogState(
    long lastNumber,
    ProductionHistory production,
    SequencedMap<DatabaseId, Branch> branches,
    SequencedMap<Long, Merge> merges,
    SequencedMap<String, Task> tasks,
    SequencedMap<String, Task.Result> results,
    SequencedMap<DatabaseId, Switch> soleSwitches,
    long usersVersion,
    SequencedMap<String, User> users,
    SequencedMap<Long, AuditLog.Entry> audit,
    @Nullable SequencedMap<String, Switch> switchesByTask,
    @Nullable SequencedMap<Long, RevertWindow> revertWindows,
    @Nullable SequencedMap<String, Receipt> requestReceipts,
    @Nullable SequencedMap<String, Integer> requestAttempts,
    @Nullable Loss loss,
    @Nullable Machines loggedMachines,
    @Nullable BackupState backupState,
    @Nullable Histories histories,
    @Nullable MaskPolicy maskPolicy) {
  /** The catalog's last number then, and the version of the schema that it took. */
  public record Loss(long lastNumber, long schemaVersion) {}

  public static final String PRODUCTION_NAME = "production";
  public static final int MAX_BRANCHES = 500;

  /** PostgreSQL's limit on the name of a database or a user. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,63}");

  static final CatalogState EMPTY =
      new CatalogState(
          0,
          ProductionHistory.EMPTY,
          empty(),
          empty(),
          empty(),
          empty(),
          empty(),
          0,
          empty(),
          empty(),
          empty(),
          empty(),
          empty(),
          empty(),
          null,
          null,
          null,
          Histories.NONE,
          null);

  @Override
  public Histories histories() {
    return histories == null ? Histories.NONE : histories;
  }

  /** Returns whether an {@linkplain Draft#nextOrder order} is of this catalog's own history. */
  public boolean gave(long order) {
    return HistoryId.countOf(order) <= lastNumber && histories().fits(order);
  }

  /** Returns whether this catalog has had a version of the users. */
  public boolean hadUsers(long version) {
    return version <= usersVersion && histories().mayHaveGiven(version);
  }

  /** Returns whether a merge, or its revert, may be among the changes that were given up. */
  public boolean mayBeLost(long mergeId) {
    return loss != null && mergeId <= loss.lastNumber();
  }

  public Masks masks() {
    return new Masks(maskPolicy, maskPolicy == null ? Set.of() : namedHistories());
  }

  public boolean isMasked(DatabaseId branch) {
    return maskPolicy != null && !branch(branch).isUnmasked();
  }

  /** Returns the branches that may show real values, to which no mere developer may connect. */
  public Set<DatabaseId> restrictedBranches() {
    return branches.values().stream()
        .filter(branch ->
            branch.isUnmasked()
                || branch.exposure() != null
                || (branch.isForgotten() && maskPolicy != null))
        .map(Branch::id)
        .collect(Collectors.toSet());
  }

  public Machines machines() {
    return Objects.requireNonNullElse(loggedMachines, Machines.INITIAL);
  }

  public BackupState backups() {
    return backupState == null ? BackupState.NONE : backupState;
  }

  public Optional<Branch> findBranch(String name) {
    return branches.values().stream().filter(branch -> branch.name().equals(name)).findFirst();
  }

  public Branch branch(DatabaseId id) {
    return Objects.requireNonNull(branches.get(id));
  }

  public Merge merge(long id) {
    return Objects.requireNonNull(merges.get(id));
  }

  /** Returns the switch of each task that has planned one and not ended, by the task's id. */
  public SequencedMap<String, Switch> switches() {
    return Objects.requireNonNull(switchesByTask);
  }

  /** Returns the chances to revert, by the id of their merge. */
  public SequencedMap<Long, RevertWindow> windows() {
    return revertWindows == null ? empty() : revertWindows;
  }

  /** Returns the receipts of the latest commands to the API. */
  public SequencedMap<String, Receipt> receipts() {
    return requestReceipts == null ? empty() : requestReceipts;
  }

  /**
   * Returns the latest attempt of each request that was sent more than once. They are kept apart
   * from the receipts, which a busy catalog turns over while a paused replica holds its copies.
   */
  public SequencedMap<String, Integer> attempts() {
    return requestAttempts == null ? empty() : requestAttempts;
  }

  /** Returns whether a revert or a finish of a window's merge is waiting or running. */
  public boolean isClosing(RevertWindow window) {
    return tasks.values().stream()
        .anyMatch(task ->
            task.command() instanceof Task.CloseWindow close
                && close.mergeId() == window.mergeId());
  }

  public Optional<Switch> findSwitch(Task task) {
    return Optional.ofNullable(switches().get(task.id()));
  }

  public Switch switchOf(Task task) {
    return findSwitch(task).orElseThrow();
  }

  /**
   * Returns the switch whose attempt is open in a database. Its shards may have swapped already.
   */
  public Optional<Switch> attempting(DatabaseId database) {
    return switches().values().stream()
        .filter(change -> change.database().equals(database) && change.openAttempt() != 0)
        .findFirst();
  }

  public Optional<Merge> latestMerge(DatabaseId branch) {
    return merges.sequencedValues().reversed().stream()
        .filter(merge -> merge.branch().equals(branch))
        .findFirst();
  }

  /** Returns a database's tasks. On a branch, only the first runs. */
  public List<Task> queue(DatabaseId database) {
    return tasks.values().stream().filter(task -> task.database().equals(database)).toList();
  }

  /** Returns whether a task is being driven. Those of production find their own turns. */
  public boolean hasWorker(Task task) {
    return task.database().equals(DatabaseId.PRODUCTION)
        || queue(task.database()).getFirst().id().equals(task.id());
  }

  public boolean isCancelled(Task task) {
    Task current = tasks.get(task.id());
    return current == null || current.cancelled();
  }

  public boolean knowsTask(String id) {
    return tasks.containsKey(id) || results.containsKey(id);
  }

  public Schema schema(DatabaseId database) {
    if (database.equals(DatabaseId.PRODUCTION)) {
      return production.current();
    }
    Branch.Definition definition = branch(database).definition();
    return definition
        .edits()
        .applyTo(production.at(definition.baseVersion()))
        .withVersion(definition.version());
  }

  /** Merges a branch's edits with production as it is now. */
  public MergeResult diff(Branch branch) {
    long base = branch.definition().baseVersion();
    return ThreeWayMerge.merge(
        production.at(base),
        production.since(base),
        branch.definition().edits(),
        Reversal.restoredBy(production.changesSince(base)));
  }

  /** Returns nothing for a branch whose diff cannot be computed, which must stop no other. */
  public Optional<MergeResult> diffIfAny(Branch branch) {
    try {
      return Optional.of(diff(branch));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** Gives each switch of an older state file to its task, which was the first of its queue. */
  CatalogState upgraded() {
    if (switchesByTask != null) {
      return this;
    }
    var replay = new Replay(this);
    soleSwitches.values().forEach(change -> replay.apply(new Edit.PutSwitch(change, null)));
    return replay.state();
  }

  static <K, V> SequencedMap<K, V> empty() {
    return Collections.unmodifiableSequencedMap(new LinkedHashMap<>());
  }

  public List<Merge> mergesOf(DatabaseId branch) {
    return merges.values().stream().filter(merge -> merge.branch().equals(branch)).toList();
  }

  /** Returns the unusual names under which merges have brought a migration tool's history. */
  public Set<String> namedHistories() {
    return merges.values().stream()
        .filter(merge -> merge.state() == MergeStatus.State.MERGED)
        .flatMap(merge -> merge.review().historyTables().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether production has history from a merge that swapped after this one. */
  public boolean isHistoryCarriedAfter(Merge merge) {
    long onto = Objects.requireNonNullElse(merge.migrations().onto(), 0L);
    return merges.values().stream()
        .anyMatch(later ->
            later.state() == MergeStatus.State.MERGED
                && !later.migrations().appliedEdits().isEmpty()
                && Objects.requireNonNullElse(later.migrations().onto(), 0L) > onto);
  }
}
