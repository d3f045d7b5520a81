package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.ShardTerm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a hot row go on to its next writer while the last one's commit still waits for other shards.
 *
 * <p>The writers of such a row form a line, and each is logged only after those before it. All of
 * this is in the leader's memory: the log holds only commits, in the order of the line. If a writer
 * fails, the updates behind it are worked out again without it. That is unseen, because a writer
 * joins a line only with an update that has told its client nothing about the new row.
 */
public final class EarlyReleases {
  /** Past this many, a transaction keeps its rows, which bounds the work of taking one out. */
  private static final int MAX_RELEASED = 256;

  /** An update, as a function of the row that it replaces. */
  public interface Update {
    /** Returns the new row, or null if its client would have had another answer. */
    @Nullable Bytes of(Bytes row);
  }

  /** One place in a row's line. One that was first from the start has no update. */
  private record Place(ShardTransaction writer, LockKey row, int step, @Nullable Update update) {
    RowChange change() {
      return Objects.requireNonNull(writer.writes().find(new TableId(row.object()), row.value()))
          .change();
    }
  }

  private final ShardTerm term;
  private final LockTable locks;
  private final Consumer<ShardTransaction> doom;
  private final Map<LockKey, List<Place>> lines = new HashMap<>();
  private final Map<ShardTransaction, List<Place>> places = new HashMap<>();
  private final Set<ShardTransaction> released = new LinkedHashSet<>();
  private int pausedTicks;

  /** Takes what to do with a writer whose update does not hold without an earlier one's. */
  EarlyReleases(ShardTerm term, LockTable locks, Consumer<ShardTransaction> doom) {
    this.term = term;
    this.locks = locks;
    this.doom = doom;
  }

  public boolean isEmpty() {
    return released.isEmpty();
  }

  public boolean includes(ShardTransaction transaction) {
    return !released.isEmpty() && released.contains(transaction);
  }

  /**
   * Passes on the rows that a small transaction wrote, if it is in a line or others wait for them.
   * It must run no more statements.
   */
  boolean tryRelease(ShardTransaction transaction) {
    if (pausedTicks > 0
        || released.size() >= MAX_RELEASED
        || transaction.needsTranslating()
        || transaction.translating() != null
        || transaction.staging().moving() != null
        || !(isBehindOthers(transaction) || locks.isWaitedFor(transaction))) {
      return false;
    }
    var rows = new ArrayList<LockKey>();
    for (RowChange change : transaction.writes().changes()) {
      LockKey row = LockKey.row(transaction.database(), change.table(), change.key());
      if (transaction.moves().deleted(row)) {
        continue;
      }
      List<Place> line = lines.get(row);
      if (line == null || line.getLast().writer() != transaction) {
        join(new Place(transaction, row, transaction.step(), null));
      }
      rows.add(row);
    }
    released.add(transaction);
    locks.release(transaction, held -> rows.contains(held.key()));
    Failpoints.reach("commit.released");
    return true;
  }

  /** Releases no more rows for so many ticks, since no copy for the next leader can hold a line. */
  public void pause(int ticks) {
    pausedTicks = ticks;
  }

  public void tick() {
    pausedTicks = Math.max(0, pausedTicks - 1);
  }

  /** Completes once those that have released their rows by now are logged or have failed. */
  public CompletableFuture<Void> settled() {
    return released.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : term.onLoop(
            CompletableFuture.allOf(
                released.stream()
                    .map(ShardTransaction::rowsFinal)
                    .toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns the next moment at which it may be first in all its lines, or null if it is. */
  public @Nullable CompletableFuture<Void> turnOf(ShardTransaction transaction) {
    for (Place place : placesOf(transaction)) {
      CompletableFuture<Void> turn = turnAt(transaction, place.row());
      if (turn != null) {
        return turn;
      }
    }
    return null;
  }

  /** Like {@link #turnOf}, for one row that the transaction has locked or is in line for. */
  public @Nullable CompletableFuture<Void> turnAt(ShardTransaction transaction, LockKey row) {
    ShardTransaction before = writerBefore(transaction, row);
    return before == null ? null : term.onLoop(before.rowsFinal());
  }

  /** Returns whether any of its writes rests on one that is not logged yet. */
  public boolean isBehindOthers(ShardTransaction transaction) {
    return placesOf(transaction).stream()
        .anyMatch(place -> writerBefore(transaction, place.row()) != null);
  }

  boolean hasLine(LockKey row) {
    return !lines.isEmpty() && lines.containsKey(row);
  }

  /** Returns the write that the holder of a row's lock would replace, if that is not logged yet. */
  @Nullable RowChange lastWrite(LockKey row) {
    List<Place> line = lines.get(row);
    return line == null ? null : line.getLast().change();
  }

  @Nullable ShardTransaction writerBefore(ShardTransaction transaction, LockKey row) {
    ShardTransaction before = null;
    for (Place place : lines.isEmpty() ? List.<Place>of() : lines.getOrDefault(row, List.of())) {
      if (place.writer() == transaction) {
        break;
      }
      before = place.writer();
    }
    return before;
  }

  /** Puts the holder of a row's lock in line, with the write that it has just made. */
  void follow(ShardTransaction transaction, LockKey row, Update update) {
    join(new Place(transaction, row, transaction.step(), update));
  }

  /** Takes out a transaction whose commit or prepare is proposed in this task. */
  public void logged(ShardTransaction transaction) {
    if (!places.isEmpty() || !released.isEmpty()) {
      placesOf(transaction).forEach(this::leave);
      places.remove(transaction);
      released.remove(transaction);
    }
  }

  /** Takes out the writes of later steps. Their transaction holds the locks, so they are last. */
  void undoAfter(ShardTransaction transaction, int step) {
    List<Place> own = places.isEmpty() ? null : places.get(transaction);
    if (own != null) {
      own.stream().filter(place -> place.step() > step).forEach(this::leave);
      own.removeIf(place -> place.step() > step);
    }
  }

  /** Takes out a transaction that will not commit, while it still has its writes. */
  void failed(ShardTransaction transaction) {
    if (!includes(transaction)) {
      logged(transaction);
      return;
    }
    var stranded = new LinkedHashSet<ShardTransaction>();
    placesOf(transaction).forEach(place -> updateAgainBehind(place, stranded));
    logged(transaction);
    transaction.rowsFinal().complete(null);
    stranded.forEach(doom);
  }

  private void updateAgainBehind(Place gone, Set<ShardTransaction> stranded) {
    List<Place> line = Objects.requireNonNull(lines.get(gone.row()));
    RowChange lost = gone.change();
    Bytes row = lost.before();
    for (Place next : line.subList(line.indexOf(gone) + 1, line.size())) {
      Failpoints.reach("commit.updating-again");
      Bytes after = row == null ? null : Objects.requireNonNull(next.update()).of(row);
      // A write that is staged can no longer be changed. Its writer holds the lock, and is last.
      boolean staged = next.writer().staging().writes() != null;
      if (after == null || staged) {
        stranded.add(next.writer());
      }
      if (!staged) {
        Bytes kept = after == null ? row : after;
        next.writer()
            .writes()
            .replace(new RowChange(lost.table(), lost.key(), row, kept, lost.source()));
        row = kept;
      }
    }
  }

  private List<Place> placesOf(ShardTransaction transaction) {
    return places.isEmpty() ? List.of() : places.getOrDefault(transaction, List.of());
  }

  private void join(Place place) {
    lines.computeIfAbsent(place.row(), _ -> new ArrayList<>()).add(place);
    places.computeIfAbsent(place.writer(), _ -> new ArrayList<>(2)).add(place);
  }

  private void leave(Place place) {
    List<Place> line = Objects.requireNonNull(lines.get(place.row()));
    line.removeIf(each -> each.writer() == place.writer());
    if (line.size() == 1 && !released.contains(line.getFirst().writer())) {
      // With nobody before it, the holder of the lock is an ordinary writer again.
      Place holder = line.removeFirst();
      Objects.requireNonNull(places.get(holder.writer())).remove(holder);
    }
    if (line.isEmpty()) {
      lines.remove(place.row());
    }
  }
}
