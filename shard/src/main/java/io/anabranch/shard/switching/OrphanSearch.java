package io.anabranch.shard.switching;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.budget.Priority;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.keys.OrphanScan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.switching.SuspectJudge.Suspect;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * One leader's search for the orphans that stop a switch. It reads each child table once. Every
 * commit from its start on leaves suspects, which are judged once it is applied. So each orphan is
 * either known or a suspect, and a write that makes one never starts the reading over.
 */
final class OrphanSearch {
  private static final int SUSPECTS_PER_ROUND = 1024;
  private static final int MOST_SUSPECTS = 100_000;

  /** Beyond these, orphans are only counted. */
  private static final int MOST_LISTED = 10_000;

  private final ShardTerm term;
  private final SwitchKey key;
  private final NewKeys keys;
  private final Set<TreeId> trees;
  private final Deque<OrphanScan> scans = new ArrayDeque<>();
  private final SuspectJudge judge;
  private final Set<Suspect> suspects = new LinkedHashSet<>();
  private final Set<Suspect> orphans = new LinkedHashSet<>();
  private final CompletableFuture<Void> scanned = new CompletableFuture<>();
  private CompletableFuture<?> lastRound = CompletableFuture.completedFuture(null);
  private final Map<TableId, Long> rowsOfChildren = new HashMap<>();
  private long unlisted;
  private boolean spoiled;

  OrphanSearch(ShardTerm term, SwitchKey key, NewKeys keys) {
    this.term = term;
    this.key = key;
    this.keys = keys;
    this.trees = term.database(key.database()).switchTrees(record().activePlan());
    keys.links().forEach(link -> scans.add(new OrphanScan(link.reference(), keys.seeded(link))));
    this.judge = new SuspectJudge(keys);
  }

  /** Starts to read, once the commits that it has not heard of are applied. */
  void start() {
    scanAfter(term.settled());
  }

  /** Completes once it has read all, or has given up. */
  CompletableFuture<Void> scanned() {
    return scanned;
  }

  /** Returns the rows of the tables that it has read to their end. */
  long rowsRead() {
    return rowsOfChildren.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether what it knows still holds. If not, it does no more, and another must start. */
  boolean holds() {
    SwitchRecord record = record();
    Database database = term.shard().role().database(key.database());
    spoiled |=
        database == null
            || !record.active()
            || (record.phase() == SwitchRequests.Phase.PAUSED && !scanned.isDone());
    return !spoiled;
  }

  /** Hears of a commit or a prepare that is being logged. */
  void committing(ShardTransaction transaction, List<RowChange> changes) {
    StagedWrites staged = transaction.staging().writes();
    spoiled |= staged != null && staged.tables().stream().anyMatch(keys::concern);
    List<Suspect> found = new ArrayList<>();
    for (RowChange change : keys.translate(changes)) {
      for (int place = 0; place < keys.links().size(); place++) {
        Link link = keys.links().get(place);
        Bytes vacated = link.vacated(change);
        if (vacated != null) {
          found.add(new Suspect(place, vacated, true));
        }
        // Of rows that collide on a new primary key only one shows, and its delete reveals the
        // next.
        if (link.newlyWanted(change) != null
            || (change.table().equals(link.child()) && change.after() == null)) {
          found.add(new Suspect(place, change.key(), false));
        }
      }
    }
    if (!found.isEmpty()) {
      transaction.ended().thenRun(() -> suspect(found));
    }
  }

  private void suspect(List<Suspect> more) {
    suspects.addAll(more);
    spoiled |= suspects.size() > MOST_SUSPECTS;
    if (suspects.size() >= SUSPECTS_PER_ROUND && lastRound.isDone()) {
      round(false);
    }
  }

  /**
   * Returns the orphans as of now or later, or nothing if it cannot tell. It must have read all.
   */
  CompletableFuture<Optional<Misfit.Listing>> list() {
    return round(true)
        .thenApply(named -> {
          spoiled |= orphans.isEmpty() && unlisted > 0;
          return named
              .filter(_ -> holds())
              .map(first -> new Misfit.Listing(orphanedRows() + unlisted, first));
        });
  }

  /** A row may be an orphan under several keys. */
  private long orphanedRows() {
    return orphans.stream()
        .map(orphan -> Map.entry(keys.links().get(orphan.link()).child(), orphan.bytes()))
        .distinct()
        .count();
  }

  private CompletableFuture<Optional<List<Misfit>>> round(boolean withOrphans) {
    CompletableFuture<Optional<List<Misfit>>> round =
        lastRound.thenCompose(_ -> {
          if (!canRead()) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          List<Suspect> taken = new ArrayList<>(withOrphans ? orphans : Set.of());
          taken.addAll(suspects);
          taken.forEach(orphans::remove);
          suspects.clear();
          return read((database, store) -> judge.judge(database, store, taken))
              .thenApply(verdict -> {
                spoiled |= !verdict.whole();
                note(verdict.orphans());
                return Optional.of(verdict.named());
              });
        });
    // The next round starts in a task of its own, after those who wait for this one.
    lastRound = term.onLoop(round.handle((_, failure) -> spoiled |= failure != null));
    return round;
  }

  private void scanAfter(CompletableFuture<Void> pause) {
    pause
        .thenCompose(_ -> scan())
        .exceptionally(failure -> {
          spoiled = true;
          scanned.completeExceptionally(Futures.cause(failure));
          return null;
        });
  }

  private CompletableFuture<Void> scan() {
    boolean readable = canRead();
    OrphanScan scan = scans.peek();
    if (spoiled || scan == null) {
      scanned.complete(null);
    } else if (!readable) {
      scanAfter(term.after(ShardTerm.TICK));
    } else {
      return readSlice(scan);
    }
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> readSlice(OrphanScan scan) {
    int place = keys.links().size() - scans.size();
    long start = term.nanos();
    return read((database, store) ->
            scan.slice(
                keys.read(database, scan.link().child(), store),
                keys.read(database, scan.link().parent(), store)))
        .thenAccept(rows -> {
          note(Lists.transform(rows, row -> new Suspect(place, row, false)));
          if (scan.hasMore()) {
            scanAfter(
                term.after(
                    term.shard()
                        .scheduler()
                        .budget()
                        .spendTime(Priority.AWAITED, term.nanos() - start)));
          } else {
            scans.remove();
            rowsOfChildren.put(scan.link().child(), scan.rowsRead());
            scanAfter(CompletableFuture.completedFuture(null));
          }
        });
  }

  private void note(Collection<Suspect> found) {
    for (Suspect orphan : found) {
      if (orphans.size() < MOST_LISTED) {
        orphans.add(orphan);
      } else if (!orphans.contains(orphan)) {
        unlisted++;
      }
    }
  }

  /** A branch may replace the switch's trees, and what was found in them then says nothing. */
  private boolean canRead() {
    if (!holds() || !term.database(key.database()).switchPlanned()) {
      return false;
    }
    spoiled |=
        !trees.equals(term.database(key.database()).switchTrees(record().activePlan()))
            || !Trees.complete(term.shard().store(), trees);
    return !spoiled;
  }

  private <T> CompletableFuture<T> read(BiFunction<Database, StoreReader, T> reader) {
    Database database = term.database(key.database());
    Snapshot snapshot = term.shard().store().snapshot();
    return term.onLoop(
        term.shard()
            .scheduler()
            .offload(() -> {
              try (snapshot) {
                return reader.apply(database, snapshot);
              }
            }));
  }

  private SwitchRecord record() {
    return term.state().switchOf(key.database(), key.id());
  }
}
