package io.anabranch.branching.branch;

import io.anabranch.base.AbsentTable;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests.MisfitCount;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Remembers the number of {@link Clashes} of a shard's branches, for queries and reports, which
 * cannot wait for a long search. A table with few own values is searched on the spot. The others
 * are searched in the background after each change, and until that ends the last result stands.
 */
public final class ClashWatch {
  private static final int VALUES_SEARCHED_AT_ONCE = 100;
  private static final int DUPLICATES_SEARCHED_AT_ONCE = 10_000;
  private static final Duration SHORTEST_REST = Duration.ofMillis(100);

  /** Keeps the background searches of a shard to a tenth of one core. */
  private static final int REST_PER_WORK = 9;

  /** A bare count is asked for often, and not waited for long. */
  private static final Duration LONGEST_COUNT = Duration.ofSeconds(1);

  /** The number of values that one report may still search, for all its branches. */
  public static final class Allowance {
    private long values;

    public Allowance(long values) {
      this.values = values;
    }

    private boolean take(long wanted) {
      boolean fits = wanted <= values;
      values -= fits ? wanted : 0;
      return fits;
    }
  }

  private record Result(List<Object> fingerprint, long count, long nanos) {}

  /** The tree of a table's own rows names the table and its branch at once. */
  private final Map<TreeId, Result> results = new ConcurrentHashMap<>();

  private final Scheduler scheduler;
  private final Loop loop;
  private final Supplier<Store> store;
  private final Supplier<List<Branch>> watched;
  private boolean changed;
  private boolean busy;

  /** Watches the branches that a supplier gives. It is asked on the loop. */
  public ClashWatch(
      Scheduler scheduler, Loop loop, Supplier<Store> store, Supplier<List<Branch>> watched) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.store = store;
    this.watched = watched;
  }

  /** Counts a table's clashes as last seen, in a short time. Any thread. */
  public TableMisfits.Others known(Branch branch, Table table, StoreReader reader) {
    Clashes clashes = branch.clashes(table, reader);
    if (clashes == null || clashes.ownValues() == 0) {
      return TableMisfits.Others.NONE;
    }
    TreeId name = name(branch, table);
    if (!isLarge(clashes)) {
      return new TableMisfits.Others(refresh(name, clashes), List.of());
    }
    Result result = results.get(name);
    return new TableMisfits.Others(result == null ? 0 : result.count(), List.of());
  }

  /** Counts a table's clashes as they are in a snapshot, and gives the first. Not for the loop. */
  public TableMisfits.Others search(Branch branch, Table table, StoreReader snapshot, int limit) {
    if (branch.hasUnknownClashes(table, snapshot)) {
      throw AbsentTable.error("table \"" + table.name() + "\"");
    }
    Clashes clashes = branch.clashes(table, snapshot);
    return clashes == null || clashes.ownValues() == 0
        ? TableMisfits.Others.NONE
        : search(name(branch, table), clashes, limit);
  }

  /** Counts all of a branch's misfits, with every search that was not slow. Not for the loop. */
  public MisfitCount count(Branch branch, StoreReader snapshot) {
    return count(
        branch,
        snapshot,
        (name, _) -> {
          Result last = results.get(name);
          return last == null || last.nanos() <= LONGEST_COUNT.toNanos();
        });
  }

  /** Counts them with the searches that fit in what is left of an allowance. Not for the loop. */
  public MisfitCount count(Branch branch, StoreReader snapshot, Allowance allowance) {
    return count(
        branch,
        snapshot,
        (_, clashes) -> allowance.take(clashes.ownValues() + clashes.duplicates()));
  }

  private MisfitCount count(
      Branch branch, StoreReader snapshot, BiPredicate<TreeId, Clashes> maySearch) {
    var trails = new AtomicBoolean();
    List<TableMisfits> tables =
        branch.misfits(
            snapshot,
            table -> {
              if (branch.hasUnknownClashes(table, snapshot)) {
                trails.set(true);
              }
              Clashes clashes = branch.clashes(table, snapshot);
              if (clashes == null || clashes.ownValues() == 0) {
                return TableMisfits.Others.NONE;
              }
              TreeId name = name(branch, table);
              Result last = results.get(name);
              if (last == null || !last.fingerprint().equals(clashes.fingerprint())) {
                if (!isLarge(clashes) || maySearch.test(name, clashes)) {
                  return search(name, clashes, 0);
                }
                trails.set(true);
              }
              return new TableMisfits.Others(last == null ? 0 : last.count(), List.of());
            });
    return new MisfitCount(TableMisfits.list(tables, 0).count(), trails.get());
  }

  private TableMisfits.Others search(TreeId name, Clashes clashes, int limit) {
    long start = scheduler.nanos();
    TableMisfits.Others found = clashes.search(limit);
    results.put(name, new Result(clashes.fingerprint(), found.count(), scheduler.nanos() - start));
    return found;
  }

  /** Notes that rows may have changed. Only for the loop. */
  public void stateChanged() {
    changed = true;
    if (!busy) {
      busy = true;
      rest(Duration.ZERO);
    }
  }

  private void searchAll() {
    List<Branch> branches = watched.get();
    Map<TreeId, Boolean> large = new HashMap<>();
    for (Branch branch : branches) {
      for (Table table : branch.schema().tables()) {
        Clashes clashes = branch.clashes(table, store.get());
        large.put(name(branch, table), clashes != null && isLarge(clashes));
      }
    }
    results.keySet().retainAll(large.keySet());
    changed = false;
    busy = large.containsValue(true);
    if (!busy) {
      return;
    }
    long start = scheduler.nanos();
    Snapshot snapshot = store.get().snapshot();
    var _ =
        scheduler
            .offload(() -> {
              for (Branch branch : branches) {
                branch.schema().tables().stream()
                    .filter(table -> large.getOrDefault(name(branch, table), false))
                    .forEach(table ->
                        refresh(
                            name(branch, table),
                            Objects.requireNonNull(branch.clashes(table, snapshot))));
              }
              return Duration.ofNanos(scheduler.nanos() - start);
            })
            .whenComplete((_, _) -> snapshot.close())
            .whenCompleteAsync(
                (work, failure) -> rest(failure == null ? work : SHORTEST_REST), loop);
  }

  private void rest(Duration work) {
    loop.schedule(
        SHORTEST_REST.plus(work.multipliedBy(REST_PER_WORK)),
        () -> {
          busy = false;
          if (changed) {
            searchAll();
          }
        });
  }

  private static boolean isLarge(Clashes clashes) {
    long values = clashes.ownValues();
    return values > VALUES_SEARCHED_AT_ONCE
        || (values > 0 && clashes.duplicates() > DUPLICATES_SEARCHED_AT_ONCE);
  }

  private long refresh(TreeId name, Clashes clashes) {
    Result result = results.get(name);
    return result != null && result.fingerprint().equals(clashes.fingerprint())
        ? result.count()
        : search(name, clashes, 0).count();
  }

  private static TreeId name(Branch branch, Table table) {
    return branch.overlay().rows().placement(table.id()).rows();
  }
}
