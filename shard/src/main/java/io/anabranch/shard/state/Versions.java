package io.anabranch.shard.state;

import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The past versions of a shard that reads may still want. Every replica takes one whenever the log
 * raises the stamp, so a read goes on through a change of leader. They are only in memory, and
 * belong to the loop.
 */
public final class Versions {
  /** How often {@link #tick} is called. Ages count ticks, so a pause expires nothing. */
  public static final Duration TICK = Duration.ofSeconds(1);

  /** Five missed keep-alives: nobody reads the version any more. */
  static final int IDLE_TICKS = 5;

  /**
   * A version keeps overwritten rows on the disk, so even a reader that is alive loses it. A dump
   * may take hours.
   */
  static final int LIFE_TICKS = 24 * 3600;

  /** Followers hear of no short read, so an older version may be gone there, or be about to go. */
  static final int OFFERED_TICKS = 1;

  static final int MAX_VERSIONS = 4096;

  private static final class Kept {
    final Version version;
    final long lastStamp;
    int ageTicks;
    int idleTicks;
    boolean vouchedFor;

    Kept(Version version, long lastStamp) {
      this.version = version;
      this.lastStamp = lastStamp;
    }
  }

  private record Awaited(Undecided latest, CompletableFuture<OptionalLong> stampIfCommitted) {}

  private final NavigableMap<Long, Kept> byFirstStamp = new TreeMap<>();
  private final Map<TransactionId, Awaited> awaited = new HashMap<>();
  private final RecentWrites writes = new RecentWrites();
  private final RecentWriters writers = new RecentWriters();
  private final Arrival arrival = new Arrival();
  private long newestTakenAtIndex = -1;

  public Arrival arrival() {
    return arrival;
  }

  public RecentWrites writes() {
    return writes;
  }

  public RecentWriters writers() {
    return writers;
  }

  /** Returns the version that shows a stamp below the shard's, if it is still kept. */
  public @Nullable Version find(long stamp) {
    Kept kept = showing(stamp);
    if (kept == null) {
      return null;
    }
    kept.idleTicks = 0;
    return kept.version;
  }

  /**
   * Returns the lowest stamp that shows all that is applied. It is below the shard's own while
   * nothing has followed the last rise, so that frequent reads of an idle shard log little.
   */
  public long lowestCurrentStamp(long shardStamp, long appliedIndex) {
    Kept newest = appliedIndex == newestTakenAtIndex ? showing(shardStamp - 1) : null;
    return newest == null || newest.ageTicks > OFFERED_TICKS
        ? shardStamp
        : newest.version.firstStamp();
  }

  /** Returns the log index of the oldest version, or one above all if there is none. */
  public long oldestIndex() {
    return byFirstStamp.isEmpty()
        ? Long.MAX_VALUE
        : byFirstStamp.firstEntry().getValue().version.logIndex();
  }

  /** Notes a change that no log entry made, such as a finished index, which the newest lacks. */
  public void storeChanged() {
    newestTakenAtIndex = -1;
  }

  /** Notes that a gateway still reads at a stamp. */
  public void keep(long stamp) {
    arrival.stillRead(stamp);
    Kept kept = showing(stamp);
    if (kept != null) {
      kept.idleTicks = 0;
      kept.vouchedFor = true;
    }
  }

  /** Drops the versions that nobody wants, or that have been kept for too long. */
  public void tick(boolean shortOfDisk) {
    int life = shortOfDisk ? IDLE_TICKS : LIFE_TICKS;
    for (Kept kept : List.copyOf(byFirstStamp.values())) {
      if (++kept.idleTicks > IDLE_TICKS || ++kept.ageTicks > life) {
        drop(kept);
      }
    }
    writes.forgetThrough(byFirstStamp.isEmpty() ? Long.MAX_VALUE : byFirstStamp.firstKey());
  }

  /** Drops everything, because the store is about to show another place in the log. */
  public void clear() {
    List.copyOf(byFirstStamp.values()).forEach(this::drop);
    List<Awaited> unanswered = List.copyOf(awaited.values());
    awaited.clear();
    writes.forgetThrough(Long.MAX_VALUE);
    newestTakenAtIndex = -1;
    // Whoever waits looks for its version again, and finds it gone.
    unanswered.forEach(each -> each.stampIfCommitted().complete(OptionalLong.empty()));
  }

  /** Keeps the present state for the stamps from {@code first} to {@code last}. */
  void take(
      long index,
      long first,
      long last,
      Snapshot snapshot,
      Map<DatabaseId, Database> databases,
      Map<TransactionId, Prepared> prepared) {
    var undecided = new ArrayList<Undecided>(prepared.size());
    prepared.forEach((id, record) -> undecided.add(undecided(id, record)));
    if (byFirstStamp.size() == MAX_VERSIONS) {
      drop(
          byFirstStamp.values().stream()
              .filter(kept -> !kept.vouchedFor)
              .findFirst()
              .orElse(byFirstStamp.firstEntry().getValue()));
    }
    byFirstStamp.put(
        first, new Kept(new Version(index, first, snapshot, databases, undecided), last));
    newestTakenAtIndex = index;
  }

  /** Notes a commit, for the transactions that write as of a version. */
  void committed(
      long stamp, DatabaseId database, List<RowChange> changes, @Nullable StagedWrites staged) {
    if (byFirstStamp.isEmpty()) {
      return;
    }
    writes.add(stamp, database, changes);
    if (staged != null && staged.hasWrites()) {
      writes.add(stamp, staged);
    }
  }

  /** Tells the versions in which a transaction was prepared what became of it. */
  void concluded(TransactionId id, OptionalLong stampIfCommitted) {
    Awaited waiting = awaited.remove(id);
    if (waiting != null) {
      waiting.stampIfCommitted().complete(stampIfCommitted);
    }
  }

  /** A swap replaces a prepared transaction's record, and earlier versions keep the old one. */
  @SuppressWarnings("ReferenceEquality")
  private Undecided undecided(TransactionId id, Prepared record) {
    Awaited known = awaited.get(id);
    if (known != null && known.latest().prepared() == record) {
      return known.latest();
    }
    CompletableFuture<OptionalLong> outcome =
        known == null ? new CompletableFuture<>() : known.stampIfCommitted();
    var undecided = new Undecided(record, outcome);
    awaited.put(id, new Awaited(undecided, outcome));
    return undecided;
  }

  private @Nullable Kept showing(long stamp) {
    Map.Entry<Long, Kept> entry = byFirstStamp.floorEntry(stamp);
    return entry == null || entry.getValue().lastStamp < stamp ? null : entry.getValue();
  }

  private void drop(Kept kept) {
    byFirstStamp.remove(kept.version.firstStamp());
    kept.version.release();
  }
}
