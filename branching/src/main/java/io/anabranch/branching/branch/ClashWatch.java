package io.anabranch.branching.branch;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.model.schema.Table;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Remembers the {@link Clashes} of a shard's branches, for queries and reports, which cannot wait
 * for a long search. A table with few own values is searched on the spot. The others are searched
 * in the background after each change, and until that ends the last result stands.
 */
public final class ClashWatch {
  private static final int VALUES_SEARCHED_AT_ONCE = 100;
  private static final Duration SHORTEST_REST = Duration.ofMillis(100);

  /** Keeps the background searches of a shard to a tenth of one core. */
  private static final int REST_PER_WORK = 9;

  private record Result(List<Object> fingerprint, List<TableMisfits.Found> found) {}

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

  /** Returns a table's clashes as last seen, in a short time. Any thread. */
  public List<TableMisfits.Found> known(Branch branch, Table table, StoreReader reader) {
    Clashes clashes = branch.clashes(table, reader);
    long values = clashes == null ? 0 : clashes.ownValues();
    if (clashes == null || values == 0) {
      return List.of();
    }
    TreeId name = name(branch, table);
    Result result = values <= VALUES_SEARCHED_AT_ONCE ? refresh(name, clashes) : results.get(name);
    return result == null ? List.of() : result.found();
  }

  /** Returns a table's clashes as they are in a snapshot. Not for the loop. */
  public List<TableMisfits.Found> search(Branch branch, Table table, StoreReader snapshot) {
    Clashes clashes = branch.clashes(table, snapshot);
    return clashes == null || clashes.ownValues() == 0
        ? List.of()
        : refresh(name(branch, table), clashes).found();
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
        large.put(
            name(branch, table), clashes != null && clashes.ownValues() > VALUES_SEARCHED_AT_ONCE);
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
                    .forEach(table -> search(branch, table, snapshot));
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

  private Result refresh(TreeId name, Clashes clashes) {
    List<Object> fingerprint = clashes.fingerprint();
    Result result = results.get(name);
    if (result == null || !result.fingerprint().equals(fingerprint)) {
      result = new Result(fingerprint, clashes.search());
      results.put(name, result);
    }
    return result;
  }

  private static TreeId name(Branch branch, Table table) {
    return branch.overlay().rows().placement(table.id()).rows();
  }
}
