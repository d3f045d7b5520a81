package io.anabranch.store;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.Slots;
import io.anabranch.store.build.Workers;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Fill;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Joins the files of absent trees with the writes that those took meanwhile. New writes go to both
 * places, and the earlier ones are copied in slices between commits. Only the last step is
 * recorded, so a crash leaves the trees absent, and a family for the sweeper.
 */
final class Arrivals {
  private static final int MOST_KEYS_IN_A_RUN = 256;
  private static final long SLICE_NANOS = 2_000_000;

  /** A tree's entries as of some moment, in a family that is not settled. */
  record Brought(TreeId tree, Space space, Tally tally, @Nullable Slots slots) {
    Brought in(long family) {
      return new Brought(tree, new Space(family, space.slot()), tally, slots);
    }
  }

  private record Begun(List<Fill> fills, View before) {}

  /** Some changed keys, and the fetch of their blocks from the files that have come. */
  private record Run(List<Bytes> keys, CompletableFuture<Void> fetched) {}

  private final Rocks rocks;
  private final Ledger ledger;
  private final Workers workers;
  private final LoopSteps steps;
  private final Runnable ended;

  Arrivals(Rocks rocks, Ledger ledger, Loop loop, Workers workers, Runnable ended) {
    this.rocks = rocks;
    this.ledger = ledger;
    this.workers = workers;
    this.ended = ended;
    steps = new LoopSteps(loop, workers.scheduler());
  }

  /** Any thread. */
  void stop() {
    steps.stop();
  }

  boolean complete(List<Brought> trees) {
    boolean arrived;
    try {
      arrived = steps.call(() -> begin(trees)).map(this::carryOut).orElse(false);
    } finally {
      steps.run(() -> {
        trees.forEach(tree -> rocks.families().settle(tree.space().family()));
        ended.run();
      });
    }
    workers.runChore(() -> {
      trees.forEach(tree -> rocks.families().endRest(tree.space().family()));
      rocks.families().flush();
    });
    return arrived;
  }

  private Optional<Begun> begin(List<Brought> trees) {
    Map<TreeId, Space> spaces = new LinkedHashMap<>();
    Map<TreeId, Tally> tallies = new HashMap<>();
    for (Brought tree : trees) {
      if (!ledger.shape().absent().contains(tree.tree())
          || !Objects.equals(ledger.shape().complete(tree.tree()).slots(), tree.slots())) {
        return Optional.empty();
      }
      spaces.put(tree.tree(), tree.space());
      tallies.put(tree.tree(), tree.tally());
    }
    return Optional.of(new Begun(ledger.beginFills(spaces, tallies), rocks.view()));
  }

  private boolean carryOut(Begun begun) {
    boolean arrived;
    try (View before = begun.before()) {
      Failpoints.reach("store.arriving");
      begun.fills().forEach(fill -> carry(fill, before));
    } finally {
      arrived = steps.call(() -> ledger.endFills(begun.fills()));
    }
    return arrived;
  }

  /** The disk reads one run's blocks, many at once, while the loop takes the run before. */
  private void carry(Fill fill, View before) {
    Scheduler clock = workers.scheduler();
    Run next = fetchRun(before, fill, Bytes.EMPTY);
    while (next != null && ledger.shape().absent().contains(fill.tree())) {
      Run run = next;
      clock.await(run.fetched());
      next =
          run.keys().size() < MOST_KEYS_IN_A_RUN
              ? null
              : fetchRun(before, fill, Keys.after(run.keys().getLast()));
      for (Iterator<Bytes> keys = run.keys().iterator(); keys.hasNext(); ) {
        steps.run(() -> {
          long start = clock.nanos();
          ledger.fill(fill, keys, () -> clock.nanos() - start < SLICE_NANOS);
        });
      }
    }
  }

  private Run fetchRun(View view, Fill fill, Bytes from) {
    List<Bytes> keys = workers.rowChore(() -> firstKeys(view, fill, new KeyRange(from, null)));
    return new Run(
        keys, rocks.reads().fetch(Lists.transform(keys, key -> Miss.of(fill.to(), key))));
  }

  private static List<Bytes> firstKeys(View view, Fill fill, KeyRange range) {
    List<Bytes> keys = new ArrayList<>();
    try (Scan scan = view.scan(fill.changed(), range, SpaceScan.Order.FORWARD)) {
      while (keys.size() < MOST_KEYS_IN_A_RUN && scan.next()) {
        keys.add(scan.key().copy());
      }
    }
    return keys;
  }
}
