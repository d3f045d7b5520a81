package io.anabranch.catalog.state;

import io.anabranch.api.AuditLog;
import io.anabranch.base.SqlNotice;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.Histories;
import io.anabranch.protocol.control.HistoryId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies edits to a state, giving a new one. It is the same on every replica. */
final class Replay {
  /** Enough that a client which repeats a request still finds its result. */
  private static final int KEPT_RESULTS = 2_000;

  private static final int KEPT_MERGES = 5_000;
  private static final int KEPT_AUDIT_ENTRIES = 10_000;
  private static final int KEPT_LOGINS = 5_000;

  /** Results and merges may each hold megabytes of text, so their number is no bound. */
  private static final long KEPT_RESULT_CHARACTERS = 4 << 20;

  private static final long KEPT_MERGE_CHARACTERS = 16 << 20;
  private static final int CHARACTERS_PER_TEXT = 64;

  private long lastNumber;
  private Histories histories;
  private ProductionHistory production;
  private SequencedMap<DatabaseId, Branch> branches;
  private SequencedMap<Long, Merge> merges;
  private SequencedMap<String, Task> tasks;
  private SequencedMap<String, Task.Result> results;
  private SequencedMap<String, Switch> switches;
  private SequencedMap<Long, RevertWindow> windows;
  private SequencedMap<String, Receipt> receipts;
  private SequencedMap<String, Integer> attempts;
  private @Nullable BackupState backups;
  private @Nullable MaskPolicy masks;
  private long usersVersion;
  private CatalogState.@Nullable Loss loss;
  private @Nullable Machines machines;
  private SequencedMap<String, User> users;
  private SequencedMap<Long, AuditLog.Entry> audit;

  Replay(CatalogState from) {
    lastNumber = from.lastNumber();
    histories = from.histories();
    production = from.production();
    branches = from.branches();
    merges = from.merges();
    tasks = from.tasks();
    results = from.results();
    switches = Objects.requireNonNullElse(from.switchesByTask(), CatalogState.empty());
    windows = from.windows();
    receipts = from.receipts();
    attempts = from.attempts();
    backups = from.backupState();
    masks = from.maskPolicy();
    usersVersion = from.usersVersion();
    loss = from.loss();
    machines = from.loggedMachines();
    users = from.users();
    audit = from.audit();
  }

  CatalogState state() {
    return new CatalogState(
        lastNumber,
        production,
        branches,
        merges,
        tasks,
        results,
        CatalogState.empty(),
        usersVersion,
        users,
        audit,
        switches,
        windows,
        receipts,
        attempts,
        loss,
        machines,
        backups,
        histories,
        masks);
  }

  void apply(Edit edit) {
    switch (edit) {
      case Edit.Count(long number) -> lastNumber = number;
      case Edit.BeginHistory(HistoryId id) ->
          histories = histories.then(new Histories.Span(lastNumber + 1, id));
      case Edit.ChangeProduction(SchemaChange change) -> {
        masks = state().masks().after(change);
        production = trimmed(production.then(change, state().machines().versions()));
      }
      case Edit.PutMasks(MaskPolicy policy) -> masks = policy;
      case Edit.ReplaceProduction(Schema schema) -> {
        production = ProductionHistory.startingAt(schema, null);
        loss = new CatalogState.Loss(lastNumber, schema.version());
      }
      case Edit.RecallProduction recall ->
          production = production.backTo(recall.version(), recall.since());
      case Edit.PutBranch(Branch branch) -> branches = with(branches, branch.id(), branch);
      case Edit.RemoveBranch(DatabaseId id) -> branches = without(branches, id);
      case Edit.PutMerge(Merge merge) -> putMerge(merge);
      case Edit.PutWindow(RevertWindow window) -> windows = with(windows, window.mergeId(), window);
      case Edit.RemoveWindow(long mergeId) -> windows = without(windows, mergeId);
      case Edit.PutTask(Task task) -> tasks = with(tasks, task.id(), task);
      case Edit.EndTask(Task.Result result) -> {
        tasks = without(tasks, result.id());
        switches = without(switches, result.id());
        results = abridged(bounded(with(results, result.id(), result), KEPT_RESULTS, _ -> true));
      }
      case Edit.PutSwitch put -> {
        String task =
            put.taskId() != null
                ? put.taskId()
                : state().queue(put.change().database()).getFirst().id();
        switches = with(switches, task, put.change());
      }
      case Edit.RemoveSwitch _ -> {}
      case Edit.PutAttempt(String request, int attempt) ->
          attempts = bounded(with(attempts, request, attempt), KEPT_RESULTS, _ -> true);
      case Edit.PutReceipt(Receipt receipt) ->
          receipts = bounded(with(receipts, receipt.request(), receipt), KEPT_RESULTS, _ -> true);
      case Edit.PutBackups(BackupState next) -> backups = next;
      case Edit.TakeRecords(Schema schema, SavedRecords records) -> take(schema, records);
      case Edit.PutUser(User user) -> {
        users = with(users, user.name(), user);
        usersVersion++;
      }
      case Edit.RemoveUser(String name) -> {
        users = without(users, name);
        usersVersion++;
      }
      case Edit.PutLayout put -> machines = state().machines().with(put.layout());
      case Edit.PutSilences put -> machines = state().machines().withSilences(put.silences());
      case Edit.RaiseVersion raise -> machines = state().machines().with(raise.level());
      case Edit.RenumberUsers(long version) -> usersVersion = version;
      case Edit.Audit(AuditLog.Entry entry) -> audit(entry);
    }
  }

  private void take(Schema schema, SavedRecords records) {
    production = ProductionHistory.startingAt(schema, records.ages());
    merges = records.merges();
    windows = records.windows();
    masks = records.masks();
    audit = records.audit();
    loss = records.loss() == null ? loss : records.loss();
    var all = new LinkedHashMap<>(users);
    all.putAll(records.users());
    users = Collections.unmodifiableSequencedMap(all);
  }

  private void putMerge(Merge merge) {
    Predicate<Merge> mayGo = old -> !old.isOpen() && !windows.containsKey(old.id());
    merges = bounded(with(merges, merge.id(), merge), KEPT_MERGES, mayGo);
    long characters = merges.values().stream().filter(mayGo).mapToLong(Replay::charactersOf).sum();
    for (Merge old : merges.values()) {
      if (characters > KEPT_MERGE_CHARACTERS && mayGo.test(old) && old.id() != merge.id()) {
        characters -= charactersOf(old);
        merges = without(merges, old.id());
      }
    }
  }

  private static long charactersOf(Merge merge) {
    return merge.changes().stream()
        .mapToLong(change -> CHARACTERS_PER_TEXT + change.sql().length())
        .sum();
  }

  /**
   * Older results lose their notices and the end of a long error, but still tell a repeated request
   * how it ended.
   */
  private static SequencedMap<String, Task.Result> abridged(
      SequencedMap<String, Task.Result> results) {
    var kept = new LinkedHashMap<>(results);
    long characters = 0;
    for (Task.Result result : results.sequencedValues().reversed()) {
      if (characters > KEPT_RESULT_CHARACTERS) {
        kept.put(result.id(), result.abridged());
      }
      for (SqlNotice notice : result.notices()) {
        characters += CHARACTERS_PER_TEXT + notice.message().length();
      }
      characters += result.failure() == null ? 0 : result.failure().message().length();
    }
    return Collections.unmodifiableSequencedMap(kept);
  }

  /** A revert follows its seed rows through the later changes of their tables. */
  private ProductionHistory trimmed(ProductionHistory history) {
    LongStream sown =
        windows.keySet().stream()
            .flatMap(id -> Stream.ofNullable(merges.get(id)))
            .map(Merge::migrations)
            .filter(merged -> merged.onto() != null && merged.sown() != null)
            .mapToLong(Merge.Migrations::sownAt)
            .filter(version ->
                version >= history.oldest().version() && version <= history.current().version());
    return history.from(
        LongStream.concat(
                sown,
                branches.values().stream().mapToLong(branch -> branch.definition().baseVersion()))
            .min()
            .orElse(history.current().version()));
  }

  private static <K, V> SequencedMap<K, V> with(SequencedMap<K, V> map, K key, V value) {
    var copy = new LinkedHashMap<>(map);
    copy.put(key, value);
    return Collections.unmodifiableSequencedMap(copy);
  }

  private static <K, V> SequencedMap<K, V> without(SequencedMap<K, V> map, K key) {
    var copy = new LinkedHashMap<>(map);
    copy.remove(key);
    return Collections.unmodifiableSequencedMap(copy);
  }

  /** Logins have room of their own, so that no number of them pushes out a command. */
  private void audit(AuditLog.Entry entry) {
    boolean login = AuditLog.isLogin(entry);
    Predicate<AuditLog.Entry> alike = other -> AuditLog.isLogin(other) == login;
    int others = (int) audit.values().stream().filter(alike.negate()).count();
    audit =
        bounded(
            with(audit, entry.sequence(), entry),
            others + (login ? KEPT_LOGINS : KEPT_AUDIT_ENTRIES),
            alike);
  }

  /** Drops the oldest entry that may go, once there are too many. */
  private static <K, V> SequencedMap<K, V> bounded(
      SequencedMap<K, V> map, int limit, Predicate<V> mayGo) {
    return map.size() <= limit
        ? map
        : map.entrySet().stream()
            .filter(entry -> mayGo.test(entry.getValue()))
            .findFirst()
            .map(entry -> without(map, entry.getKey()))
            .orElse(map);
  }
}
