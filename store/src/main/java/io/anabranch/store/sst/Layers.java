package io.anabranch.store.sst;

import java.util.stream.Collectors;
import java.util.Collection;
import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.store.rocks.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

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
      var made = new NewDatabase(database);
      addSide(made, earlier.rest, earlierFiles, TableCut.Side.BELOW, caching);
      addSide(made, later.rest, laterFiles, TableCut.Side.AT_AND_ABOVE, caching);
      for (Manifest.Table table : earlier.top) {
        made.link(Manifest.FIRST_FAMILY, earlierFiles, table);
      }
      for (Manifest.Table table : later.top) {
        made.link(Manifest.FIRST_FAMILY, laterFiles, table);
      }
      made.finish();
    }

    private void addSide(
        NewDatabase to, List<Manifest.Table> tables, Path files, TableCut.Side side, Caching caching)
        throws IOException {
      for (Manifest.Table table : tables) {
        if (liesAcross(table, seam)) {
          TableCut.Rest left =
              TableCut.write(files.resolve(table.name()), seam, side, to.next(), caching);
          to.add(Manifest.FIRST_FAMILY, Manifest.cut(table, left));
        } else if ((table.first().compareTo(seam) < 0) == (side == TableCut.Side.BELOW)) {
          to.link(Manifest.FIRST_FAMILY, files, table);
        }
      }
    }
  }
}
