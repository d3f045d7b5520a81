package io.anabranch.store.sst;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The files of one column family in one replica's checkpoint. Two replicas share no file, yet some
 * of each one's files make a whole family, of which only those at the seam are rewritten.
 *
 * <p>A file is <em>usable</em> if it is here, and so is every newer file that overlaps it. What the
 * usable files of one replica say of a key is then its latest value, or nothing. If either replica
 * has no unusable file at a key, one of them says it. So the key reads right, be it by level or by
 * sequence number, as long as each replica's files keep their order. That holds for every key that
 * was not written between the two checkpoints (journal/two-lenders.md).
 */
public final class Layers {
  /** The lowest of RocksDB's levels. */
  public static final int BOTTOM = 6;

  private static final Comparator<Manifest.Table> OLDEST_FIRST =
      Comparator.comparingInt((Manifest.Table table) -> -table.level())
          .thenComparingLong(Manifest.Table::epoch)
          .thenComparing(Manifest.Table::name);

  /** Oldest first. */
  private final List<Manifest.Table> tables;

  private Layers(List<Manifest.Table> tables) {
    this.tables = tables;
  }

  /** Reads what a database's manifest says of one family's files, which may be absent. Blocks. */
  public static Layers read(Path database, Set<String> names) throws IOException {
    Map<String, Manifest.Table> all = Manifest.read(database);
    if (!all.keySet().containsAll(names)) {
      throw new IOException("the manifest of " + database + " lacks some of " + names);
    }
    List<Manifest.Table> tables = names.stream().map(all::get).sorted(OLDEST_FIRST).toList();
    RangeSet<Bytes> below = TreeRangeSet.create();
    for (Manifest.Table table : tables) {
      if (table.numberless() && below.intersects(keysOf(table))) {
        throw new IOException(table.name() + " has no sequence numbers, and lies on other files");
      }
      below.add(keysOf(table));
    }
    return new Layers(tables);
  }

  public List<String> names() {
    return Lists.transform(tables, Manifest.Table::name);
  }

  /** Returns the size of the top level, which each lender of a mix sends whole. */
  public long bytesOnTop() {
    return tables.stream()
        .filter(table -> table.level() == 0)
        .mapToLong(Manifest.Table::bytes)
        .sum();
  }

  /** Returns the order in which the files become usable from the lowest key up. */
  public List<String> fromLowestKey() {
    return inOrder(Manifest.Table::first, Comparator.naturalOrder());
  }

  /** Returns the order in which they become usable from the highest key down. */
  public List<String> fromHighestKey() {
    return inOrder(Manifest.Table::last, Comparator.reverseOrder());
  }

  /** The top level comes first, and any other file as soon as an older one needs it. */
  private List<String> inOrder(Function<Manifest.Table, Bytes> start, Comparator<Bytes> order) {
    Map<String, Bytes> due = new HashMap<>();
    for (int i = 0; i < tables.size(); i++) {
      Manifest.Table table = tables.get(i);
      Stream<Bytes> below =
          tables.subList(0, i).stream()
              .takeWhile(older -> older.level() > table.level())
              .filter(older -> keysOf(older).isConnected(keysOf(table)))
              .map(older -> due.get(older.name()));
      due.put(
          table.name(),
          Stream.concat(below, Stream.of(start.apply(table))).min(order).orElseThrow());
    }
    return tables.reversed().stream()
        .sorted(
            Comparator.comparing((Manifest.Table table) -> table.level() > 0)
                .thenComparing(table -> due.get(table.name()), order))
        .map(Manifest.Table::name)
        .toList();
  }

  /** Returns the usable ones of the files that are here. */
  public Share share(Set<String> present) {
    List<Manifest.Table> usable = new ArrayList<>();
    RangeSet<Bytes> gaps = TreeRangeSet.create();
    boolean hasTop = true;
    for (Manifest.Table table : tables.reversed()) {
      if (present.contains(table.name()) && !gaps.intersects(keysOf(table))) {
        usable.add(table);
      } else {
        gaps.add(keysOf(table));
        hasTop &= table.level() > 0;
      }
    }
    return new Share(this, usable.reversed(), gaps, hasTop);
  }

  private static Range<Bytes> keysOf(Manifest.Table table) {
    return Range.closed(table.first(), table.last());
  }

  /** What one replica can give to a family. */
  public static final class Share {
    private final Layers of;
    private final List<Manifest.Table> usable;
    private final RangeSet<Bytes> gaps;
    private final boolean hasTop;

    private Share(Layers of, List<Manifest.Table> usable, RangeSet<Bytes> gaps, boolean hasTop) {
      this.of = of;
      this.usable = usable;
      this.gaps = gaps;
      this.hasTop = hasTop;
    }

    /** Leaves out the bottom files whose keys the other share has too, which narrows the seam. */
    private Share without(Share other) {
      List<Manifest.Table> needed = new ArrayList<>();
      RangeSet<Bytes> wider = TreeRangeSet.create(gaps);
      for (Manifest.Table table : usable) {
        if (table.numberless() && !other.gaps.intersects(keysOf(table))) {
          wider.add(keysOf(table));
        } else {
          needed.add(table);
        }
      }
      return new Share(of, needed, wider, hasTop);
    }

    /**
     * Returns the family that this and a later checkpoint's share make, if they leave no key out.
     * The later one's top level has the writes between the two, so all of that must be here.
     */
    public Optional<Mix> under(Share later) {
      return later.hasTop && gaps.asRanges().stream().noneMatch(later.gaps::intersects)
          ? Optional.of(new Mix(this, later))
          : Optional.empty();
    }
  }

  /** Files of two checkpoints that together have every key of a family. */
  public static final class Mix {
    private final Share earlier;
    private final Share later;

    private Mix(Share earlier, Share later) {
      this.earlier = earlier;
      this.later = later;
    }

    public Layers earlier() {
      return earlier.of;
    }

    public Layers later() {
      return later.of;
    }

    /**
     * Links the files into an empty folder, as the default family of a database. Each keeps its
     * level unless it must go above one that it overlaps. Blocks.
     *
     * @return the files at the seam, which must each be compacted into the {@link #BOTTOM} before
     *     any reading. RocksDB takes an entry without a sequence number for its key's last.
     */
    public List<String> link(Path earlierFiles, Path laterFiles, Path database) throws IOException {
      Share upper = later.without(earlier);
      List<Manifest.Placed> oldestFirst =
          Stream.concat(placed(earlier.without(upper), earlierFiles), placed(upper, laterFiles))
              .sorted(
                  Comparator.comparing((Manifest.Placed each) -> !each.table().numberless())
                      .thenComparingInt(each -> -each.level()))
              .toList();
      var levels = new TreeMap<Integer, RangeSet<Bytes>>();
      List<Manifest.Placed> stacked = new ArrayList<>();
      List<String> seam = new ArrayList<>();
      for (Manifest.Placed each : oldestFirst) {
        Range<Bytes> keys = keysOf(each.table());
        int level =
            levels.headMap(each.level(), true).entrySet().stream()
                .filter(taken -> taken.getValue().intersects(keys))
                .map(taken -> Math.max(0, taken.getKey() - 1))
                .findFirst()
                .orElse(each.level());
        if (each.table().numberless() && level != BOTTOM) {
          seam.add(Manifest.nameAt(stacked.size()));
        }
        levels.computeIfAbsent(level, _ -> TreeRangeSet.create()).add(keys);
        stacked.add(new Manifest.Placed(each.folder(), each.table(), level));
      }
      Manifest.create(database, stacked);
      return seam;
    }

    private static Stream<Manifest.Placed> placed(Share share, Path folder) {
      return share.usable.stream()
          .map(table ->
              new Manifest.Placed(folder, table, table.numberless() ? BOTTOM : table.level()));
    }
  }
}
