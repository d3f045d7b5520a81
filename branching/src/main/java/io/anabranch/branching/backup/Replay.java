package io.anabranch.branching.backup;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.support.Checkpoints;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.Batch;
import io.anabranch.store.Forest;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store of its own, in which a base is carried forward by the log, as a mirror is. Swaps build
 * their tables here again. Its methods block, and are for one thread.
 */
final class Replay implements AutoCloseable {
  private static final int CHANGES_PER_BATCH = 4096;
  private static final Duration BUILD_CHECK = Duration.ofMillis(10);

  private final Scheduler scheduler;
  private final Runnable heed;
  private final Loop loop;
  private final Store store;
  private final List<RowChange> unwritten = new ArrayList<>();
  private ProductionTables tables = ProductionTables.NONE;
  private Map<TableId, Long> keyMarks = Map.of();
  private long nextId = 1;

  Replay(Store own, Path folder, Loop loop, Scheduler scheduler, Runnable heed) {
    this.scheduler = scheduler;
    this.heed = heed;
    this.loop = loop;
    this.store = own.openBeside(folder, loop);
  }

  /**
   * Takes the trees of a base, and starts again the builds that were under way in it. Its sender
   * checked every block, and the pieces' checksums have covered them since.
   */
  void begin(Path base, Exported exported) {
    ProductionTables source = exported.tables();
    keyMarks = Objects.requireNonNullElse(exported.keyMarks(), Map.of());
    var draft = new ForestDraft(Forest.EMPTY, nextId);
    Tables local = Tables.create(draft, source.current().schema());
    Checkpoints.stageSound(store, base, source.current().treesIn(local));
    reshape(draft, source.over(local, draft));
  }

  void apply(List<LogEvent> events) {
    for (LogEvent event : events) {
      switch (event) {
        case LogEvent.Commit(List<RowChange> changes) -> unwritten.addAll(changes);
        case LogEvent.KeyMarked marked -> keyMarks = marked.applyTo(keyMarks);
        case LogEvent.Marker _, LogEvent.LargeBegun _, LogEvent.LargeEnded _ -> {}
        case LogEvent.BuildStarted _, LogEvent.BuildCancelled _ -> change(event);
        case LogEvent.Swapped swapped -> {
          awaitBuilt(tables.treesOf(tables.pending(swapped.switchId())));
          change(event);
        }
      }
      if (unwritten.size() >= CHANGES_PER_BATCH) {
        write();
      }
    }
    write();
  }

  /** Copies the tables as they now are into a folder. A merge that has not swapped is left out. */
  Tables export(Path folder) {
    for (ProductionTables.Shadow pending : tables.shadows()) {
      change(new LogEvent.BuildCancelled(pending.switchId()));
    }
    awaitBuilt(tables.trees());
    store.export(folder, List.of());
    return tables.current();
  }

  /** Returns null if there are none, which the last release can read too. */
  @Nullable Map<TableId, Long> keyMarks() {
    return keyMarks.isEmpty() ? null : keyMarks;
  }

  /** Returns the number of all rows and index entries. */
  long entries() {
    return onLoop(() ->
        tables.current().trees().stream().mapToLong(tree -> store.tree(tree, null).count()).sum());
  }

  private void write() {
    if (!unwritten.isEmpty()) {
      commit(batch -> tables.write(batch, unwritten));
      unwritten.clear();
    }
  }

  private void change(LogEvent event) {
    write();
    var draft = new ForestDraft(store.forest(), nextId);
    reshape(draft, tables.after(event, draft));
  }

  private void reshape(ForestDraft draft, ProductionTables next) {
    tables = next;
    nextId = draft.nextId();
    commit(batch -> batch.reshape(draft.forest(next.trees(), Map.of())));
  }

  private void awaitBuilt(Set<TreeId> trees) {
    while (!onLoop(() -> Trees.complete(store, trees))) {
      heed.run();
      Optional<String> failure = onLoop(() -> Trees.failure(store, trees));
      if (failure.isPresent()) {
        throw new SqlException(
            SqlState.IO_ERROR, "a merge's tables could not be built again: " + failure.get());
      }
      scheduler.sleep(BUILD_CHECK);
    }
  }

  private void commit(Consumer<Batch> step) {
    onLoop(() -> {
      Batch batch = store.batch();
      step.accept(batch);
      batch.commit(store.appliedIndex() + 1);
      return Done.DONE;
    });
  }

  private <T> T onLoop(Supplier<T> task) {
    return scheduler.await(CompletableFuture.supplyAsync(task, loop));
  }

  @Override
  public void close() {
    store.abandon();
  }
}
