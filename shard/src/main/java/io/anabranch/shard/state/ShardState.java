package io.anabranch.shard.state;

import io.anabranch.base.WireTag;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.Notice;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.protocol.sql.TransactionId.Slot;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.staging.StagedDatabase;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated state that the shard server keeps beside its role's. Only the log changes it. */
public final class ShardState {
  /** The latest cut's marker. */
  public record Marker(long cutId, long position, boolean valid) {}

  /**
   * Says that a transaction committed, for as long as one of its other shards may have to ask.
   *
   * @param stamp null in records from before there were stamps
   * @param database null in records from before shards compared their histories
   */
  public record Decision(
      List<Integer> others, @Nullable Long stamp, @Nullable DatabaseId database) {}

  /** Names one counter. */
  public record CounterKey(DatabaseId database, long counterId) {}

  /** The key of a table that holds one value. */
  private enum Only {
    @WireTag(0x3fa559)
    VALUE
  }

  private final MetaTable<Slot, Receipt> receipts =
      new MetaTable<>('o', Slot.class, Receipt.class, Receipt::withoutReply);
  private final MetaTable<TransactionId, Prepared> prepared =
      new MetaTable<>('p', TransactionId.class, Prepared.class);
  private final MetaTable<TransactionId, SavedTransaction> saved =
      new MetaTable<>('t', TransactionId.class, SavedTransaction.class);
  private final MetaTable<TransactionId, StagedWrites> staged =
      new MetaTable<>('l', TransactionId.class, StagedWrites.class);
  private final MetaTable<TransactionId, Decision> decisions =
      new MetaTable<>('d', TransactionId.class, Decision.class);
  private final MetaTable<DatabaseId, SoleSwitch> soleSwitches =
      new MetaTable<>('s', DatabaseId.class, SoleSwitch.class);
  private final MetaTable<DatabaseId, DatabaseSwitches> switches =
      new MetaTable<>('w', DatabaseId.class, DatabaseSwitches.class);
  private final MetaTable<CounterKey, Long> counters =
      new MetaTable<>('c', CounterKey.class, Long.class);
  private final MetaTable<CounterKey, CounterKey> counterAliases =
      new MetaTable<>('a', CounterKey.class, CounterKey.class);
  private final MetaTable<Only, Long> countersCompared =
      new MetaTable<>('g', Only.class, Long.class);
  private final MetaTable<Only, Marker> marker = new MetaTable<>('m', Only.class, Marker.class);
  private final MetaTable<Only, Notice> notice = new MetaTable<>('n', Only.class, Notice.class);
  private final MetaTable<Only, Long> forgotten = new MetaTable<>('f', Only.class, Long.class);

  private final MetaTable<Only, Long> stamp = new MetaTable<>('v', Only.class, Long.class);

  private final MetaTable<Only, Boolean> logsOrigins =
      new MetaTable<>('x', Only.class, Boolean.class);
  private final MetaTable<TransactionId, Long> drainStamps =
      new MetaTable<>('y', TransactionId.class, Long.class);
  private final MetaTable<TableId, Long> keyMarks = new MetaTable<>('K', TableId.class, Long.class);
  private final PastSwaps pastSwaps = new PastSwaps();
  private final SharedHistory shared = new SharedHistory();

  public void load(StoreReader store) {
    List.of(
            receipts,
            prepared,
            saved,
            staged,
            decisions,
            soleSwitches,
            switches,
            pastSwaps.kept,
            pastSwaps.changes,
            shared.marks,
            shared.comparisons,
            counters,
            counterAliases,
            countersCompared,
            marker,
            notice,
            forgotten,
            logsOrigins,
            drainStamps,
            keyMarks,
            stamp)
        .forEach(table -> table.load(store));
  }

  /** For each table of production that a backfill has watched, a number that new keys change. */
  public @Nullable Long keyMark(TableId table, ShardRole role) {
    Long own = keyMarks.get(table);
    return own != null ? own : role.savedKeyMark(table);
  }

  /** Marks start from the time, so that another cluster with the same rows does not repeat one. */
  void markKeys(Batch batch, ShardCommand.MarkKeys command, ShardRole role) {
    TableId table = command.table();
    Long mark = keyMark(table, role);
    if (mark == null || !command.saves()) {
      mark = Math.max(command.epochMillis() << 16, mark == null ? 0 : mark + 1);
      keyMarks.put(batch, table, mark);
    }
    role.saveKeyMark(batch, table, command.saves() ? mark : null, command.epochMillis());
  }

  public MetaTable<Slot, Receipt> receipts() {
    return receipts;
  }

  public MetaTable<TransactionId, Prepared> prepared() {
    return prepared;
  }

  public MetaTable<TransactionId, SavedTransaction> saved() {
    return saved;
  }

  public MetaTable<TransactionId, StagedWrites> staged() {
    return staged;
  }

  /** Returns whether writes to a table are prepared, or committed and not yet in it. */
  public boolean isCommitting(DatabaseId id, TableId table) {
    return prepared.all().values().stream()
            .anyMatch(record -> record.database().equals(id) && record.writes(table))
        || staged.all().values().stream()
            .anyMatch(writes ->
                writes.committed() && writes.database().equals(id) && writes.touches(table));
  }

  /** Returns a database with the rows of the large commits that are not yet in its tables. */
  public Database withUndrained(DatabaseId id, Database stored) {
    Database whole = stored;
    for (StagedWrites writes : staged.all().values()) {
      if (writes.committed() && writes.database().equals(id)) {
        whole = new StagedDatabase(whole, writes);
      }
    }
    return whole;
  }

  public MetaTable<TransactionId, Decision> decisions() {
    return decisions;
  }

  /** Returns the switches of each database that has had any. */
  public Map<DatabaseId, DatabaseSwitches> switches() {
    if (soleSwitches.all().isEmpty()) {
      return switches.all();
    }
    var all = new LinkedHashMap<>(switches.all());
    soleSwitches.all().forEach((database, sole) -> all.put(database, sole.upgraded()));
    return all;
  }

  public MetaTable<CounterKey, Long> counters() {
    return counters;
  }

  /** Returns the counters that go on under the name that they had before a rebase. */
  public MetaTable<CounterKey, CounterKey> counterAliases() {
    return counterAliases;
  }

  /** Returns the name under which a column's counter is kept. */
  public CounterKey counterKey(DatabaseId database, long counterId) {
    var key = new CounterKey(database, counterId);
    return Objects.requireNonNullElse(counterAliases.get(key), key);
  }

  /** Returns the lowest number that a counter may not have given out. */
  public long counter(CounterKey key) {
    return Objects.requireNonNullElse(counters.get(key), 0L);
  }

  /** Returns the latest term whose wait for the other shards' counters has ended. */
  public long countersComparedInTerm() {
    return Objects.requireNonNullElse(countersCompared.get(Only.VALUE), 0L);
  }

  void setCountersComparedInTerm(Batch batch, long term) {
    countersCompared.put(batch, Only.VALUE, term);
  }

  /** Returns the logged reply of a lone statement that has a receipt. */
  public Reply replyOf(StoreReader store, TransactionId id) {
    return Objects.requireNonNull(receipts.read(store, id.slot()).reply());
  }

  /** Returns the receipt of exactly this transaction, without its reply. */
  public @Nullable Receipt receiptOf(TransactionId id) {
    Receipt receipt = receipts.get(id.slot());
    return receipt != null && receipt.sequence() == id.sequence() ? receipt : null;
  }

  /** Returns whether a transaction first sent after this log index may have lost its receipt. */
  public boolean mayHaveForgotten(TransactionId id, long sentAfterIndex) {
    Receipt receipt = receipts.get(id.slot());
    return receipt == null
        ? sentAfterIndex < forgottenThrough()
        : receipt.sequence() > id.sequence();
  }

  public DatabaseSwitches switchesOf(DatabaseId database) {
    DatabaseSwitches known = switches.get(database);
    if (known != null) {
      return known;
    }
    SoleSwitch sole = soleSwitches.get(database);
    return sole == null ? DatabaseSwitches.NONE : sole.upgraded();
  }

  public SharedHistory shared() {
    return shared;
  }

  public PastSwaps pastSwaps() {
    return pastSwaps;
  }

  public SwitchRecord switchOf(DatabaseId database, long switchId) {
    return switchesOf(database).get(switchId);
  }

  void setSwitches(Batch batch, DatabaseId database, DatabaseSwitches next) {
    soleSwitches.remove(batch, database);
    switches.put(batch, database, next);
  }

  void forgetSwitches(Batch batch, DatabaseId database) {
    soleSwitches.remove(batch, database);
    switches.remove(batch, database);
    pastSwaps.forget(batch, database);
  }

  public Marker marker() {
    Marker latest = marker.get(Only.VALUE);
    return latest == null ? new Marker(0, 0, false) : latest;
  }

  public Notice notice() {
    return Objects.requireNonNullElse(notice.get(Only.VALUE), Notice.NONE);
  }

  /** Returns the stamp that a commit gets if it is decided at this place in the log. */
  public long stamp() {
    return Objects.requireNonNullElse(stamp.get(Only.VALUE), 0L);
  }

  /** Returns the stamp of a commit that is applied here, while another shard may not know it. */
  public long stampOf(TransactionId id) {
    Decision decision = decisions.get(id);
    return decision == null ? 0 : Objects.requireNonNullElse(decision.stamp(), 0L);
  }

  /** Returns whether {@link ShardCommand.LogOrigins} has been applied. */
  public boolean logsOrigins() {
    return logsOrigins.get(Only.VALUE) != null;
  }

  void logOrigins(Batch batch) {
    logsOrigins.put(batch, Only.VALUE, true);
  }

  /** Returns the stamps of the large commits that are not yet in their tables. */
  MetaTable<TransactionId, Long> drainStamps() {
    return drainStamps;
  }

  /** Returns one of those. A commit that an older release began counts as before all stamps. */
  long drainStamp(TransactionId id) {
    return Objects.requireNonNullElse(drainStamps.get(id), 0L);
  }

  /**
   * Returns whether the role has had every change that will ever have this stamp or a lower one.
   */
  public boolean isCompleteThrough(long through) {
    return stamp() > through
        && prepared.all().values().stream()
            .noneMatch(record -> record.vote() != null && record.stamp() <= through)
        && staged.all().entrySet().stream()
            .noneMatch(
                large -> large.getValue().committed() && drainStamp(large.getKey()) <= through);
  }

  void setStamp(Batch batch, long raised) {
    stamp.put(batch, Only.VALUE, raised);
  }

  void setMarker(Batch batch, Marker latest) {
    marker.put(batch, Only.VALUE, latest);
  }

  void setNotice(Batch batch, Notice latest) {
    notice.put(batch, Only.VALUE, latest);
  }

  void forgetReceipts(Batch batch, long beforeEpochMillis) {
    long through = forgottenThrough();
    for (var entry : List.copyOf(receipts.all().entrySet())) {
      if (entry.getValue().epochMillis() < beforeEpochMillis) {
        through = Math.max(through, entry.getValue().logIndex());
        receipts.remove(batch, entry.getKey());
      }
    }
    forgotten.put(batch, Only.VALUE, through);
  }

  private long forgottenThrough() {
    return Objects.requireNonNullElse(forgotten.get(Only.VALUE), 0L);
  }
}
