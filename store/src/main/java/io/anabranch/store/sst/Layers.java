package io.anabranch.store.sst;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.store.rocks.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one column family in one replica's checkpoint. Two replicas share no file, yet one's
 * files below some key, the <em>seam</em>, and the other's from there on make a whole family. Files
 * that lie across the seam are {@linkplain TableCut cut}.
 *
 * <p>Only each one's <em>top</em> goes in whole: its newest files of the top level, as far as all
 * their entries have sequence numbers. What a top says of a key is its latest value or nothing, so
 * the key reads right, be it by level or by number. That holds for every key that was not written
 * between the two checkpoints (journal/cutting-the-seam.md).
 */
public final class Layers {
  private static final int CUTS_AT_ONCE = 3;

  /** Oldest first, as is the rest. */
  private final List<Manifest.Table> top;

  private final List<Manifest.Table> rest;

  /** RocksDB takes an entry without a sequence number for its key's last, so none may have two. */
  private Layers(List<Manifest.Table> tables) {
    top =
        tables.reversed().stream()
            .takeWhile(table -> table.level() == 0 && table.firstSequence() > 0)
            .toList()
            .reversed();
    rest = tables.subList(0, tables.size() - top.size());
  }

  /** Reads what a database's manifest says of one family's files, which may be absent. Blocks. */
  public static Layers read(Path database, Set<String> names) throws IOException {
    return new Layers(Manifest.oldestFirst(Manifest.read(database), names));
  }

  /** Returns them oldest first. */
  public List<String> names() {
    return Stream.concat(rest.stream(), top.stream()).map(Manifest.Table::name).toList();
  }

  public long bytes() {
    return bytesOf(top) + bytesOf(rest);
  }

  /**
   * Returns about how much more a mix takes than one lender would send: a second top, a file of
   * each level at the seam, and one that is under way when they meet.
   */
  public long bytesSentTwice() {
    Collection<Double> ofEachLevel =
        rest.stream()
            .collect(
                Collectors.groupingBy(
                    Manifest.Table::level, Collectors.averagingLong(Manifest.Table::bytes)))
            .values();
    var sizes = ofEachLevel.stream().mapToLong(Double::longValue).summaryStatistics();
    return bytesOf(top) + sizes.getSum() + Math.max(0, sizes.getMax());
  }

  private static long bytesOf(List<Manifest.Table> tables) {
    return tables.stream().mapToLong(Manifest.Table::bytes).sum();
  }

  /** Returns the order in which the earlier checkpoint's files are needed. */
  public List<String> fromLowestKey() {
    return inOrder(Comparator.comparing(Manifest.Table::first));
  }

  /** Returns the order in which the later one's are. */
  public List<String> fromHighestKey() {
    return inOrder(Comparator.comparing(Manifest.Table::last).reversed());
  }

  private List<String> inOrder(Comparator<Manifest.Table> order) {
    return Stream.concat(top.stream(), rest.reversed().stream().sorted(order))
        .map(Manifest.Table::name)
        .toList();
  }

  /**
   * Returns the family that some of these files make with some of a later checkpoint's, if they
   * leave no key out. Of all seams, it takes the one that cuts least.
   */
  public Optional<Mix> mix(Set<String> here, Layers later, Set<String> laterHere) {
    if (!here.containsAll(Lists.transform(top, Manifest.Table::name))
        || !laterHere.containsAll(Lists.transform(later.top, Manifest.Table::name))) {
      return Optional.empty();
    }
    Optional<Bytes> lowestLacking =
        lacking(here).map(Manifest.Table::first).min(Comparator.naturalOrder());
    Optional<Bytes> highestLacking =
        later.lacking(laterHere).map(Manifest.Table::last).max(Comparator.naturalOrder());
    return Stream.concat(rest.stream(), later.rest.stream())
        .flatMap(table -> Stream.of(table.first(), Keys.after(table.last())))
        .filter(seam -> lowestLacking.map(key -> key.compareTo(seam) >= 0).orElse(true))
        .filter(seam -> highestLacking.map(key -> key.compareTo(seam) < 0).orElse(true))
        .min(Comparator.comparingLong(seam -> bytesAcross(seam) + later.bytesAcross(seam)))
        .map(seam -> new Mix(this, later, seam));
  }

  private Stream<Manifest.Table> lacking(Set<String> here) {
    return rest.stream().filter(table -> !here.contains(table.name()));
  }

  private long bytesAcross(Bytes seam) {
    return rest.stream()
        .filter(table -> liesAcross(table, seam))
        .mapToLong(Manifest.Table::bytes)
        .sum();
  }

  private static boolean liesAcross(Manifest.Table table, Bytes seam) {
    return table.first().compareTo(seam) < 0 && table.last().compareTo(seam) >= 0;
  }

  /** Files of two checkpoints that together have every key of a family. */
  public record Mix(Layers earlier, Layers later, Bytes seam) {
    /**
     * Makes an empty folder a database whose default family has those files, each at its level. The
     * later top, which has the writes between the two checkpoints, lies on all others. Blocks.
     */
    public void link(Path earlierFiles, Path laterFiles, Path database, Caching caching)
        throws IOException {
      List<Part> parts =
          Stream.of(
                  sideOf(earlier, earlierFiles, TableCut.Side.BELOW),
                  sideOf(later, laterFiles, TableCut.Side.AT_AND_ABOVE),
                  earlier.top.stream().map(table -> new Part(earlierFiles, table, null)),
                  later.top.stream().map(table -> new Part(laterFiles, table, null)))
              .flatMap(Function.identity())
              .toList();
      Path cuts = database.resolve("cuts");
      List<CompletableFuture<Part>> ready = new ArrayList<>();
      // Each cut waits for the disk half of the time.
      try (var threads = Executors.newFixedThreadPool(CUTS_AT_ONCE)) {
        parts.forEach(part ->
            ready.add(CompletableFuture.supplyAsync(() -> part.cut(seam, cuts, caching), threads)));
      }
      var made = new NewDatabase(database);
      for (Part part : Lists.transform(ready, Futures::join)) {
        made.link(Manifest.FIRST_FAMILY, part.folder(), part.table());
      }
      made.finish();
    }

    private Stream<Part> sideOf(Layers layers, Path files, TableCut.Side side) {
      return layers.rest.stream()
          .filter(table ->
              side == TableCut.Side.BELOW
                  ? table.first().compareTo(seam) < 0
                  : table.last().compareTo(seam) >= 0)
          .map(table -> new Part(files, table, liesAcross(table, seam) ? side : null));
    }
  }

  /** A table of a mix, and the side of it that is kept if it must be cut. */
  private record Part(Path folder, Manifest.Table table, TableCut.@Nullable Side side) {
    Part cut(Bytes seam, Path scratch, Caching caching) {
      if (side == null) {
        return this;
      }
      Path into = Folders.create(scratch.resolve(side.name()));
      TableCut.Rest rest =
          TableCut.write(
              folder.resolve(table.name()), seam, side, into.resolve(table.name()), caching);
      return new Part(into, Manifest.cut(table, rest), null);
    }
  }
}
