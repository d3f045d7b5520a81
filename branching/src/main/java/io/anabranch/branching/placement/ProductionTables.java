package io.anabranch.branching.placement;

import io.anabranch.branching.log.LogEvent;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Forest;
import io.anabranch.store.RootWriter;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Production's tables on one shard and the switches under way, as production and its mirror hold
 * them.
 *
 * @param shadow the oldest pending switch
 * @param largeCommits how many large commits have begun and not ended, or null for none
 * @param later the other pending switches, or null for none
 */
public record ProductionTables(
    Tables current,
    @Nullable Shadow shadow,
    long lastCutId,
    @Nullable Integer largeCommits,
    @Nullable List<Shadow> later) {
  public static final ProductionTables NONE =
      new ProductionTables(Tables.NONE, null, 0, null, null);

  /**
   * A change that is being built.
   *
   * @param tables holds the tables that the change gives. Any other in it may be out of date.
   */
  public record Shadow(SchemaChange change, Tables tables, @Nullable Long switchId) {
    private List<Table> given() {
      List<Table> given = new ArrayList<>();
      for (TableChange table : change.tables()) {
        switch (table) {
          case TableChange.Created created -> given.add(created.after());
          case TableChange.Altered altered -> given.add(altered.after());
          case TableChange.Dropped _ -> {}
        }
      }
      return given;
    }

    private Map<TableId, Placement> placements() {
      Map<TableId, Placement> placements = new HashMap<>();
      given().forEach(table -> placements.put(table.id(), tables.placement(table.id())));
      return placements;
    }

    private Shadow withoutOtherTables() {
      return new Shadow(change, new Tables(new Schema(0, given()), placements()), switchId);
    }

    private Tables swapInto(Tables current) {
      Map<TableId, Placement> next = new HashMap<>(current.placements());
      change.tables().forEach(table -> next.remove(table.id()));
      next.putAll(placements());
      return new Tables(change.applyTo(current.schema()), next);
    }
  }

  /** Applies one entry of the change log, other than a commit. */
  public ProductionTables after(LogEvent event, ForestDraft draft) {
    return switch (event) {
      case LogEvent.Commit _ -> throw new IllegalArgumentException("a commit changes only rows");
      case LogEvent.Marker(long cutId) ->
          new ProductionTables(current, shadow, Math.max(cutId, lastCutId), largeCommits, later);
      case LogEvent.BuildStarted started -> begin(started, draft, Tables.Keeping.NO_INDEX);
      case LogEvent.BuildCancelled cancelled -> with(current, shadowsBut(cancelled.switchId()));
      case LogEvent.Swapped swapped ->
          with(
              pending(swapped.switchId()).swapInto(current).promote(draft),
              shadowsBut(swapped.switchId()));
      case LogEvent.KeyMarked _ -> this;
      case LogEvent.LargeBegun _ -> withLargeCommits(largeCommitsOpen() + 1);
      case LogEvent.LargeEnded _ -> withLargeCommits(largeCommitsOpen() - 1);
    };
  }

  /** Starts a switch, whose shadows may keep the indexes that the change does not touch. */
  public ProductionTables begin(
      LogEvent.BuildStarted started, ForestDraft draft, Tables.Keeping keeping) {
    Tables after =
        current.shadow(draft, started.change(), keeping, Boolean.TRUE.equals(started.keepsRows()));
    List<Shadow> all = shadowsBut(started.switchId());
    all.add(new Shadow(started.change(), after, started.switchId()).withoutOtherTables());
    return with(current, all);
  }

  /** Returns the same state over other trees, with every pending switch started anew. */
  public ProductionTables over(Tables copy, ForestDraft draft) {
    ProductionTables next = with(copy, List.of());
    for (Shadow pending : shadows()) {
      boolean keepsRows =
          pending.placements().values().stream().anyMatch(table -> table.inPlace() != null);
      next =
          next.after(
              new LogEvent.BuildStarted(pending.change(), pending.switchId(), keepsRows), draft);
    }
    return next;
  }

  private ProductionTables with(Tables tables, List<Shadow> all) {
    return new ProductionTables(
        tables,
        all.isEmpty() ? null : all.getFirst(),
        lastCutId,
        largeCommits,
        all.size() < 2 ? null : List.copyOf(all.subList(1, all.size())));
  }

  /** While this is above zero, the trees hold part of a transaction. */
  public int largeCommitsOpen() {
    return largeCommits == null ? 0 : largeCommits;
  }

  private ProductionTables withLargeCommits(int count) {
    return new ProductionTables(current, shadow, lastCutId, count == 0 ? null : count, later);
  }

  public void write(RootWriter writer, List<RowChange> changes) {
    for (RowChange change : changes) {
      writer.write(
          current.placement(change.table()).rows(), change.key(), change.before(), change.after());
    }
  }

  /** Returns the pending switches, oldest first. */
  public List<Shadow> shadows() {
    if (shadow == null) {
      return List.of();
    }
    return later == null
        ? List.of(shadow)
        : Stream.concat(Stream.of(shadow), later.stream()).toList();
  }

  private List<Shadow> shadowsBut(@Nullable Long switchId) {
    List<Shadow> others = new ArrayList<>(shadows());
    others.removeIf(pending -> Objects.equals(pending.switchId(), switchId));
    return others;
  }

  public Optional<Shadow> findPending(@Nullable Long switchId) {
    return shadows().stream()
        .filter(pending -> Objects.equals(pending.switchId(), switchId))
        .findFirst();
  }

  public Shadow pending(@Nullable Long switchId) {
    return findPending(switchId)
        .orElseThrow(() -> new IllegalStateException("switch " + switchId + " is not under way"));
  }

  public long version() {
    return current.schema().version();
  }

  /** Returns the trees that only a pending switch uses. */
  public Set<TreeId> treesOf(Shadow pending) {
    Set<TreeId> trees = new HashSet<>();
    pending.placements().values().forEach(placement -> trees.addAll(placement.trees()));
    for (TableChange table : pending.change().tables()) {
      if (table instanceof TableChange.Altered) {
        trees.removeAll(current.placement(table.id()).trees());
      }
    }
    return trees;
  }

  /** Returns the indexes that a swap moves from a table's old rows to its copy. */
  public Set<TreeId> keptBy(Shadow pending, Forest forest) {
    Set<TreeId> kept = new HashSet<>();
    for (Placement shadow : pending.placements().values()) {
      for (TreeId tree : shadow.indexes().values()) {
        if (forest.trees().get(tree) instanceof TreeDef.Entries index
            && !index.source().equals(shadow.rows())) {
          kept.add(tree);
        }
      }
    }
    return kept;
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = current.trees();
    shadows().forEach(pending -> trees.addAll(treesOf(pending)));
    return trees;
  }
}
