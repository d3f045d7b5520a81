package io.anabranch.simulation.story.model;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What production held at its positions. A branch that had fallen behind when a merge stopped its
 * feed shows, on each shard, production's rows at the P that it reports (branches.md).
 */
public final class History {
  /** Gives the shard of a shard key's value. */
  public interface Placement {
    int shardOf(Type type, @Nullable Long value, int shards);
  }

  /**
   * Production between steps.
   *
   * @param snapshots several if an outcome is unknown
   * @param passed those that it may have gone through since the last moment, as steps overlapped
   */
  private record Moment(List<Long> positions, List<Snapshot> snapshots, List<Snapshot> passed) {}

  private final Placement placement;
  private final List<Moment> moments = new ArrayList<>();
  private final Set<Snapshot> passed = new LinkedHashSet<>();

  public History(Placement placement) {
    this.placement = placement;
  }

  public boolean endsWith(List<State> states) {
    return !moments.isEmpty()
        && moments.getLast().snapshots().equals(productions(states))
        && moments.getLast().snapshots().containsAll(passed);
  }

  /** Notes states in which production may have been, at positions that nobody could ask for. */
  public void pass(List<State> states) {
    passed.addAll(productions(states));
  }

  public void reach(List<Long> positions, List<State> states) {
    moments.add(new Moment(positions, productions(states), List.copyOf(passed)));
    passed.clear();
  }

  private static List<Snapshot> productions(List<State> states) {
    return states.stream().map(State::production).distinct().toList();
  }

  /** Returns whether a merge between the states has stopped a branch that was not paused. */
  public static boolean stopped(String name, State before, State after) {
    return before.live(name).isPresent() && isStopped(name, after);
  }

  private static boolean isStopped(String name, State state) {
    Branch branch = state.branches().get(name);
    return branch != null && branch.held() && !branch.paused();
  }

  /** Returns whether a shard is short of where production was before the latest step. */
  public boolean isBehind(List<Long> positions) {
    List<Long> before = moments.get(moments.size() - 2).positions();
    return IntStream.range(0, positions.size())
        .anyMatch(shard -> positions.get(shard) < before.get(shard));
  }

  /** Puts a branch that the latest merge has stopped at the given P of each shard. */
  public List<State> place(String name, List<Long> positions, State state) {
    if (!isStopped(name, state)) {
      return List.of(state);
    }
    List<List<Snapshot>> shards =
        IntStream.range(0, positions.size())
            .mapToObj(shard ->
                at(shard, positions.get(shard)).stream()
                    .filter(then -> !then.merges().equals(state.production().merges()))
                    .map(then -> partOf(then, shard, positions.size()))
                    .distinct()
                    .toList())
            .toList();
    return Lists.cartesianProduct(shards).stream()
        .map(parts -> state.with(name, state.branch(name).standingAt(List.copyOf(parts))))
        .toList();
  }

  private List<Snapshot> at(int shard, long position) {
    for (int i = moments.size() - 1; i >= 0; i--) {
      long reached = moments.get(i).positions().get(shard);
      if (reached <= position) {
        var snapshots = new ArrayList<>(moments.get(i).snapshots());
        if (reached < position && i + 1 < moments.size()) {
          snapshots.addAll(moments.get(i + 1).passed());
        }
        return snapshots;
      }
    }
    return List.of();
  }

  private Snapshot partOf(Snapshot whole, int shard, int shards) {
    var tables = whole.tables();
    for (Table table : whole.schema().tables().values()) {
      Column key = table.column(table.key().getFirst());
      tables =
          tables.plus(
              table.id(),
              whole.rows(table.id()).stream()
                  .filter(row -> placement.shardOf(key.type(), row.get(key.id()), shards) == shard)
                  .toList());
    }
    return new Snapshot(whole.schema(), tables, whole.merges());
  }
}
