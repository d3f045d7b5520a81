package io.anabranch.store;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.GentleDeletion;
import io.anabranch.base.Loop;
import io.anabranch.base.budget.Priority;
import io.anabranch.store.build.Builder;
import io.anabranch.store.build.Workers;
import io.anabranch.store.log.ChangeLog;
import io.anabranch.store.rocks.Garbage;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Scratches;
import io.anabranch.store.tree.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk of everything that the shape no longer uses: dropped trees, ended freezes, an
 * emptied log, and what a crash left behind. It finds them by elimination, so no list of garbage
 * can go wrong.
 */
final class Sweeper {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);

  /** Lets requests gather, and keeps the work away from the swap that caused it. */
  private static final Duration DELAY = Duration.ofSeconds(1);

  private static final String TRASH = "trash-";
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** A compaction of a dropped family ends at its next row. Others are not worth waiting for. */
  private static final int COMPACTION_POLLS = 10;

  private final Rocks rocks;
  private final Ledger ledger;
  private final Builder builder;
  private final Loop loop;
  private final Workers workers;
  private final Path builds;
  private final Runnable flush;
  private volatile boolean busy;
  private volatile boolean compactionsLeft;
  private boolean wanted;

  Sweeper(
      Rocks rocks,
      Ledger ledger,
      Builder builder,
      Loop loop,
      Workers workers,
      Path builds,
      Runnable flush) {
    this.flush = flush;
    this.rocks = rocks;
    this.ledger = ledger;
    this.builder = builder;
    this.loop = loop;
    this.workers = workers;
    this.builds = builds;
  }

  /** What was in use at one moment. Whatever was not can never be used again. */
  private record Census(
      Set<Long> families,
      Shape shape,
      Set<Space> alsoUsed,
      long nextSlot,
      ChangeLog log,
      Set<String> folders,
      List<View> views) {}

  /** Counts the compactions that are due when a sweep ends, and not later ones. Any thread. */
  boolean busy() {
    if (!busy && compactionsLeft && !rocks.compactionsDue()) {
      compactionsLeft = false;
    }
    return busy || compactionsLeft;
  }

  /** For the loop. */
  void request() {
    wanted = true;
    if (!busy) {
      busy = true;
      loop.schedule(DELAY, this::start);
    }
  }

  private void start() {
    wanted = false;
    // Families first: one that settles after this line is left for the next sweep.
    Set<Long> families = rocks.families().settled();
    Set<Space> used = new HashSet<>();
    ledger.staging().trees().values().forEach(spaces -> used.addAll(spaces.all()));
    try (View view = rocks.view()) {
      used.addAll(Scratches.spaces(view));
    }
    Census census =
        new Census(
            families,
            ledger.shape(),
            used,
            ledger.header().nextSlot(),
            ledger.header().log(),
            builder.neededFolders(),
            rocks.openViews());
    workers
        .scheduler()
        .spawn("sweep", () -> sweep(census))
        .whenCompleteAsync((_, failure) -> ended(failure), loop);
  }

  private void ended(@Nullable Throwable failure) {
    compactionsLeft = true;
    busy = false;

    if (failure != null) {
      rocks.failedInBackground(failure);
      LOG.warn("Could not free unused disk", Futures.cause(failure));
      loop.schedule(RETRY_DELAY, this::request);
    } else if (wanted) {
      request();
    }
  }

  /** What a census found unused. */
  private record Unused(List<Path> folders, List<Long> families, Garbage ranges) {
    boolean isEmpty() {
      return folders.isEmpty() && families.isEmpty() && ranges.isEmpty();
    }
  }

  /**
   * Most small schema changes release only spaces that were never written. They get no flush, which
   * would soon have RocksDB rewrite the large tables beside them.
   */
  private boolean sweep(Census census) {
    Unused unused = inTurn(() -> rocks.call(_ -> unused(census)));
    if (!inTurn(unused::isEmpty)) {
      delete(unused, census.views());
    }
    runInTurn(rocks.families()::joinSmallFiles);
    runInTurn(rocks::survey);
    return true;
  }

  private void delete(Unused unused, List<View> views) {
    // A restart must not come back to a shape that uses what is deleted.
    runInTurn(flush);
    Failpoints.reach("store.sweep-flushed");
    for (Path folder : unused.folders()) {
      GentleDeletion.delete(workers.scheduler(), workers.chore(() -> moveAside(folder)));
    }
    while (!views.stream().allMatch(View::isClosed)) {
      workers.scheduler().sleep(POLL);
    }
    Failpoints.reach("store.sweep");
    runInTurn(() -> {
      unused.families().forEach(rocks.families()::drop);
      unused.ranges().delete();
      Failpoints.reach("store.swept");
    });
    if (!unused.families().isEmpty()) {
      deleteOrphans();
    }
  }

  /** The deletion may outlast this store, and the next one in its place may use the old name. */
  private Path moveAside(Path folder) {
    return rocks.call(_ -> Files.move(folder, folder.resolveSibling(TRASH + UUID.randomUUID())));
  }

  /** The sweep's own flush may have set off a compaction of a family that it then dropped. */
  private void deleteOrphans() {
    for (int poll = 0; poll < COMPACTION_POLLS && rocks.compacting(); poll++) {
      workers.scheduler().sleep(POLL);
    }
    runInTurn(rocks::deleteOrphans);
  }

  /** A swap leaves garbage in every store of a node at the same moment. */
  private <T> T inTurn(Supplier<T> chore) {
    return workers.chore(() -> Priority.HOUSEKEEPING, chore);
  }

  private void runInTurn(Runnable chore) {
    inTurn(() -> {
      chore.run();
      return true;
    });
  }

  private Unused unused(Census census) {
    List<Path> folders =
        Folders.list(builds).stream()
            .filter(folder -> {
              String name = folder.getFileName().toString();
              return name.startsWith(TRASH)
                  || (!census.folders().contains(name) && Long.parseLong(name) < census.nextSlot());
            })
            .toList();
    var unused = new Unused(folders, new ArrayList<>(), new Garbage(rocks));
    Set<Space> used = census.shape().usedSpaces();
    used.addAll(census.alsoUsed());
    census.families().stream()
        .filter(family -> family != Space.LOG_FAMILY)
        .forEach(family -> addFamily(census, used, family, unused));
    if (census.log().isEmpty()) {
      // No later flush may come to take its last files.
      unused.ranges().add(Space.LOG, census.log().trimmed());
    }
    return unused;
  }

  private static void addFamily(Census census, Set<Space> spaces, long family, Unused unused) {
    TreeSet<Long> used =
        spaces.stream()
            .filter(space -> space.family() == family)
            .map(Space::slot)
            .collect(Collectors.toCollection(TreeSet::new));
    boolean shared = family <= Space.SHARED_FAMILY;
    if (used.isEmpty() && !shared) {
      unused.families().add(family);
      return;
    }
    used.add(shared ? census.nextSlot() : Long.MAX_VALUE);
    long from = shared ? Space.FIRST_FREE_SLOT : 0;
    for (long slot : used) {
      if (from < slot) {
        unused.ranges().addSlots(family, from, slot);
      }
      from = slot + 1;
    }
  }
}
