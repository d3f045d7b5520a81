package io.anabranch.branching.mirror;

import io.anabranch.base.LargeWork;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.BranchDraft;
import io.anabranch.branching.branch.ChangeContext;
import io.anabranch.branching.branch.Claims;
import io.anabranch.branching.legacy.KeyConversion;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One command that changes which trees a branch shard wants. {@link #finish} ends it. */
final class Reshaping {
  /** About what planning and encoding every branch anew takes, until the batch is written. */
  private static final long HEAP_PER_TREE = 2_000;

  private final MirrorData data;
  private final BiPredicate<DatabaseId, TableId> committing;
  private final Batch batch;
  private final ChangeContext context;
  private @Nullable ProductionTables tables;
  private MirrorState.@Nullable Seed seed;

  Reshaping(MirrorData data, BiPredicate<DatabaseId, TableId> committing, Batch batch) {
    this.data = data;
    this.committing = committing;
    this.batch = batch;
    tables = data.mirror().tables();
    seed = data.mirror().seed();
    Set<TreeId> complete = new HashSet<>();
    data.branches()
        .map(Branch::fed)
        .filter(Objects::nonNull)
        .forEach(base -> complete.addAll(base.trees()));
    context =
        new ChangeContext(
            batch,
            data.store(),
            new ForestDraft(data.store().forest(), data.mirror().nextId()),
            data.history(),
            complete,
            new Claims());
    setTables(tables);
  }

  ChangeContext context() {
    return context;
  }

  ForestDraft draft() {
    return context.draft();
  }

  void setTables(@Nullable ProductionTables next) {
    tables = next;
    if (next != null) {
      context.complete().addAll(next.current().trees());
    }
  }

  void setSeed(MirrorState.@Nullable Seed next) {
    seed = next;
  }

  /** Stores an entry, after changing its branch if that has started. */
  void edit(BranchEntry entry, Consumer<BranchDraft> change) {
    Branch branch = entry.branch();
    if (branch == null) {
      data.put(batch, entry);
      return;
    }
    var oldRules = new OldRules(context, branch, table -> committing.test(entry.id(), table));
    var next = new BranchDraft(context, branch, oldRules);
    change.accept(next);
    Branch changed = next.finish(Objects.requireNonNull(tables).current(), data.isWhole(tables));
    data.put(batch, entry.with(changed));
    oldRules.carriedByRows().forEach(hidden -> carriedByRows(branch, hidden));
  }

  /** Brings every branch that an earlier release left to today's rules. */
  void convertKeys() {
    for (BranchEntry entry : List.copyOf(data.entries())) {
      Branch old = entry.branch();
      if (old != null) {
        var conversion = new KeyConversion(context, old, hidden -> carriedByRows(old, hidden));
        edit(entry.with(conversion.upgrade()), _ -> {});
      }
    }
  }

  /** Notes a tree of hidden keys as lost, if converting it took rows that this store lacks. */
  private void carriedByRows(Branch branch, TreeId hidden) {
    if (data.lost().byMajority() && data.lost().rowsOf(branch)) {
      data.put(batch, data.lost().withHiddenKeys(hidden));
    }
  }

  /** All shards of a node get such a command at once, from production or at a start. */
  void editAll(Consumer<BranchDraft> change) {
    LargeWork.expect(HEAP_PER_TREE * data.store().forest().trees().size());
    List.copyOf(data.entries()).forEach(entry -> edit(entry, change));
  }

  /**
   * Has every branch follow production's swap. Those of earlier releases go first, since they can
   * follow only in the trees as they are.
   */
  void followAll(Consumer<BranchDraft> follow) {
    LargeWork.expect(HEAP_PER_TREE * data.store().forest().trees().size());
    context.claims().settle(Objects.requireNonNull(tables).trees());
    for (BranchEntry entry :
        data.entries().stream().sorted(Comparator.comparing(Reshaping::computes)).toList()) {
      edit(entry, follow);
      Branch followed = data.branch(entry.id());
      if (followed != null) {
        context.claims().settle(followed.trees());
      }
    }
  }

  private static boolean computes(BranchEntry entry) {
    return entry.branch() != null && entry.branch().anchor().computesOnRead();
  }

  /**
   * Holds every fed branch at the last whole position, just before a transaction that arrives in
   * pieces. They share one freeze, so a tree that they share keeps its before-images once.
   */
  void holdAll(LogTail whole, LogTail transaction) {
    Tables mirror = Objects.requireNonNull(tables).current();
    FreezeId freeze = new FreezeId(draft().newId());
    // Lag counts from this time, and the branches had everything until the transaction committed.
    LogTail at = new LogTail(whole.position(), whole.checksum(), transaction.epochMillis());
    editAll(branch -> branch.holdIn(freeze, at, mirror));
  }

  /** Ends the holds that only kept part of a transaction from showing. */
  void releaseAll() {
    editAll(_ -> {});
  }

  void finish() {
    data.put(
        batch,
        new MirrorState(
            data.mirror().step(), data.mirror().wanted(), draft().nextId(), tables, seed));
    Set<TreeId> wanted = tables == null ? new HashSet<>() : tables.trees();
    Map<FreezeId, Set<TreeId>> freezes = new HashMap<>();
    data.branches()
        .forEach(branch -> {
          wanted.addAll(branch.trees());
          if (branch.hold() != null) {
            freezes
                .computeIfAbsent(branch.hold().freeze(), _ -> new HashSet<>())
                .addAll(branch.hold().frozen().keySet());
          }
        });
    batch.reshape(draft().forest(wanted, freezes));
  }
}
