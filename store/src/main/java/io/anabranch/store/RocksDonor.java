package io.anabranch.store;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.anabranch.base.Caching;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.sst.Layers;
import io.anabranch.store.tree.Shape;
import io.anabranch.store.tree.Spaces;
import io.anabranch.store.tree.Staging;
import io.anabranch.store.tree.Tally;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Another store's checkpoint, opened through a private copy so that the folder itself never
 * changes.
 */
final class RocksDonor implements Store.Donor {
  private static final Comparator<TreeId> BY_ID = Comparator.comparingLong(TreeId::value);

  /** Stands for the new family that takes the spaces whose files have not come. */
  private static final long BLANK = -1;

  private final Rocks target;
  private final Staging staging;
  private final Arrivals arrivals;
  private final Rocks rocks;
  private final Path scratch;
  private final Tuning tuning;
  private long blankSlots;

  RocksDonor(
      Rocks target, Staging staging, Arrivals arrivals, Rocks rocks, Path scratch, Tuning tuning) {
    this.tuning = tuning;
    this.target = target;
    this.staging = staging;
    this.arrivals = arrivals;
    this.rocks = rocks;
    this.scratch = scratch;
  }

  /** Opens the files of some folders as one database, below the scratch. */
  static Rocks open(List<Path> folders, Tuning tuning, Rocks.Use use, Path scratch) {
    Path copy = Folders.create(scratch.resolve("copy"));
    Set<String> tables = new HashSet<>();
    for (Path file : folders.stream().flatMap(folder -> Folders.list(folder).stream()).toList()) {
      Path to = copy.resolve(file.getFileName());
      // RocksDB never changes an SST file, but may append to the others.
      if (file.toString().endsWith(".sst")) {
        tables.add(file.getFileName().toString());
        Failures.run(() -> Files.createLink(to, file));
      } else {
        Failures.run(() -> Files.copy(file, to));
      }
    }
    var rocks = new Rocks(copy, tuning, use);
    try {
      if (use == Rocks.Use.MEND) {
        rocks.families().requireFiles(tables);
      }
      return rocks;
    } catch (RuntimeException e) {
      rocks.close();
      Folders.delete(scratch);
      throw e;
    }
  }

  @Override
  public void stage(Map<TreeId, TreeId> trees, Set<TreeId> absent) {
    Map<Long, Long> families = new HashMap<>();
    try (View view = rocks.view()) {
      Writes writes = new Writes(target);
      Shape shape = Shape.read(view);
      Set<Long> lacking =
          absent.stream()
              .map(tree -> shape.complete(tree).entries().family())
              .collect(Collectors.toSet());
      Map<TreeId, Spaces> staged = new HashMap<>();
      ImmutableSortedMap.copyOf(trees, BY_ID)
          .forEach((theirs, ours) -> {
            Spaces spaces =
                shape
                    .complete(theirs)
                    .map(space -> {
                      Space moved =
                          lacking.contains(space.family())
                              ? blank(families)
                              : imported(space, families);
                      Tally.read(view, space).write(writes, moved);
                      return moved;
                    });
            staged.put(ours, absent.contains(theirs) ? spaces.absent(blank(families)) : spaces);
          });
      Failpoints.reach("store.imported");
      staging.add(target, writes, staged);
    } finally {
      families.values().forEach(target.families()::settle);
    }
  }

  @Override
  public Store.Arrival bring(Map<TreeId, TreeId> trees) {
    Map<Long, Long> families = new HashMap<>();
    try (View view = rocks.view()) {
      Shape shape = Shape.read(view);
      List<Arrivals.Brought> brought = new ArrayList<>();
      ImmutableSortedMap.copyOf(trees, BY_ID)
          .forEach((theirs, ours) -> {
            Spaces spaces = shape.complete(theirs);
            Tally tally = Tally.read(view, spaces.entries());
            Space space =
                tally.equals(Tally.ZERO) ? blank(families) : imported(spaces.entries(), families);
            brought.add(new Arrivals.Brought(ours, space, tally, spaces.slots()));
          });
      return () -> arrivals.complete(brought);
    } catch (RuntimeException e) {
      families.values().forEach(target.families()::settle);
      throw e;
    }
  }

  /**
   * The staged checkpoint's tallies are where the log's began, and the arrival compares this one's
   * with the log's. So both are vouched for.
   */
  @Override
  public Store.Arrival bring(Share own, Store.Donor staged, Share ofStaged, Layers.Mix mix) {
    List<Arrivals.Brought> trees = within(own, mix.later());
    List<Arrivals.Brought> earlier = ((RocksDonor) staged).within(ofStaged, mix.earlier());
    if (trees.isEmpty()
        || trees.size() != own.trees().size()
        || !shapes(trees).equals(shapes(earlier))) {
      return () -> false;
    }
    Path database = Folders.create(scratch.resolve("mix"));
    Caching caching = target.cachingFor(mix.later().bytes());
    Failures.run(() -> mix.link(ofStaged.files(), own.files(), database, caching));
    // Opening compares each file with the size and the identity that its lender recorded.
    try (Rocks mixed = new Rocks(database, tuning, Rocks.Use.COPY)) {
      // One replica's sequence numbers say nothing about the other's keys.
      if (mixed.families().deletesRanges(Space.RECORDS_FAMILY)) {
        return () -> false;
      }
      // The arrival must read each key from the topmost file, where a compaction goes by number.
      long family =
          target.families().importAtRest(mixed, Space.RECORDS_FAMILY, scratch.resolve("export"));
      return () -> arrivals.complete(Lists.transform(trees, tree -> tree.in(family)));
    }
  }

  /** Returns those of a share's trees that lie in just these files, by the target's ids. */
  private List<Arrivals.Brought> within(Share share, Layers layers) {
    try (View view = rocks.view()) {
      Shape shape = Shape.read(view);
      List<Arrivals.Brought> trees = new ArrayList<>();
      share
          .trees()
          .forEach((theirs, ours) -> {
            Spaces spaces = shape.complete(theirs);
            Space space = spaces.entries();
            if (rocks.families().fileNames(space.family()).equals(Set.copyOf(layers.names()))) {
              trees.add(new Arrivals.Brought(ours, space, Tally.read(view, space), spaces.slots()));
            }
          });
      trees.sort(Comparator.comparing(Arrivals.Brought::tree, BY_ID));
      return trees;
    }
  }

  /** Returns all that two replicas must share for their entries to be the same bytes. */
  private static List<Arrivals.Brought> shapes(List<Arrivals.Brought> trees) {
    return trees.stream()
        .map(tree ->
            new Arrivals.Brought(tree.tree(), tree.space(), Tally.ZERO, tree.slots()).in(BLANK))
        .toList();
  }

  private Space blank(Map<Long, Long> families) {
    return new Space(
        families.computeIfAbsent(BLANK, _ -> target.families().create()), blankSlots++);
  }

  private Space imported(Space space, Map<Long, Long> families) {
    return new Space(families.computeIfAbsent(space.family(), this::importFamily), space.slot());
  }

  private long importFamily(long family) {
    return rocks.families().isEmpty(family)
        ? target.families().create()
        : target.families().importFrom(rocks, family, scratch.resolve("export"));
  }

  @Override
  public void close() {
    rocks.close();
    Failures.run(() -> Folders.delete(scratch));
  }
}
