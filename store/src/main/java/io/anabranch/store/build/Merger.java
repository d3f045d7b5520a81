package io.anabranch.store.build;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.tree.Build;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Merges sorted files in parallel, by key range, with a bounded number open at once. */
final class Merger {
  private static final int MOST_RUNS = 128;
  private static final int OPEN_BLOCKS_BYTES = 2 << 20;

  private enum Pass {
    EARLY,
    LAST,
    JUDGING
  }

  private final Build build;
  private final BuildFolder buildFolder;
  private final TaskRunner runner;
  private final long pieceBytes;

  Merger(Build build, BuildFolder buildFolder, TaskRunner runner, long pieceBytes) {
    this.buildFolder = buildFolder;
    this.runner = runner;
    this.pieceBytes = pieceBytes;
    this.build = build;
  }

  /**
   * Returns files with the same entries, of which no two overlap. A file that overlaps none stays
   * as it is.
   */
  List<SortedFile> untangle(Output output, List<SortedFile> files) {
    List<SortedFile> result = new ArrayList<>();
    List<SortedFile> tangled = new ArrayList<>();
    Set<Bytes> cuts = new HashSet<>();
    for (List<SortedFile> knot : knots(files)) {
      (knot.size() == 1 ? result : tangled).addAll(knot);
      if (knot.size() > 1) {
        cuts.add(knot.getFirst().first());
      }
    }
    result.addAll(merge("merge-" + output.slot(), output, tangled, cuts, Pass.LAST).files());
    return result;
  }

  /** Judges a member's candidates in their order, and deletes their files. */
  Product judge(Output candidates, List<SortedFile> files) {
    return merge("judge-" + candidates.member(), candidates, files, Set.of(), Pass.JUDGING);
  }

  private Product merge(
      String name, Output output, List<SortedFile> files, Set<Bytes> cuts, Pass kind) {
    List<List<SortedFile>> runs = MergeScan.runs(files, SortedFile::first, SortedFile::last);
    int mostRuns = mostRuns(files);
    for (int pass = 0; runs.size() > mostRuns; pass++) {
      runs = shorten(name + "-" + pass + "-", output, runs, mostRuns);
    }
    return mergeRuns(name, output, runs, cuts, kind);
  }

  /** Merges only as many runs as it takes for the next pass to open all that are left. */
  private List<List<SortedFile>> shorten(
      String name, Output output, List<List<SortedFile>> runs, int mostRuns) {
    List<List<List<SortedFile>>> groups = new ArrayList<>();
    List<List<SortedFile>> rest = runs;
    while (rest.size() > 1 && groups.size() + rest.size() > mostRuns) {
      int size = Ints.min(mostRuns, rest.size(), groups.size() + rest.size() - mostRuns + 1);
      groups.add(rest.subList(0, size));
      rest = rest.subList(size, rest.size());
    }
    List<List<SortedFile>> longer =
        runner.runAll(
            groups.size(),
            i -> mergeRuns(name + i, output, groups.get(i), Set.of(), Pass.EARLY).files());
    return Stream.concat(longer.stream(), rest.stream()).toList();
  }

  /** Each open run holds a block, so fewer are opened at once when entries are large. */
  private static int mostRuns(List<SortedFile> files) {
    int largest =
        files.stream()
            .mapToInt(file -> Objects.requireNonNullElse(file.readerBytes(), 1))
            .max()
            .orElse(1);
    return Math.clamp(OPEN_BLOCKS_BYTES / largest, 2, MOST_RUNS);
  }

  private Product mergeRuns(
      String name, Output output, List<List<SortedFile>> runs, Set<Bytes> cuts, Pass kind) {
    List<SortedFile> files = runs.stream().flatMap(List::stream).toList();
    List<KeyRange> pieces = files.isEmpty() ? List.of() : pieces(files, cuts);
    List<Product> products =
        runner.runAll(
            pieces.size(),
            i -> {
              Task.Spec spec = buildFolder.spec(build, name + "." + i);
              var task =
                  new MergeTask(spec, range(files, pieces.get(i)), output, kind == Pass.JUDGING);
              return runner.makeOnce(spec.name(), () -> readBack(kind, runner.run(task)));
            });
    if (!files.isEmpty()) {
      Failpoints.reach("build.merged");
      runner.delete(Lists.transform(files, SortedFile::name));
    }
    return Product.sum(products);
  }

  private Product readBack(Pass kind, Product made) {
    var readBack = new ReadBack(build, buildFolder, runner);
    return switch (kind) {
      case EARLY -> made;
      case LAST -> readBack.ofAll(made);
      case JUDGING -> readBack.ofOrdered(made);
    };
  }

  private FileRange range(List<SortedFile> files, KeyRange range) {
    return buildFolder.range(
        files.stream().map(SortedFile::table).toList(),
        files.getFirst().space(),
        range,
        MergeScan.LATEST);
  }

  private List<KeyRange> pieces(List<SortedFile> files, Set<Bytes> required) {
    Set<Bytes> cuts = new TreeSet<>(required);
    long gathered = 0;
    for (SortedFile.Mark mark :
        files.stream()
            .flatMap(file -> file.marks().stream())
            .sorted(Comparator.comparing(SortedFile.Mark::key))
            .toList()) {
      if (gathered >= pieceBytes) {
        cuts.add(mark.key());
        gathered = 0;
      }
      gathered += mark.bytes();
    }
    return Ranges.between(cuts).stream()
        .filter(range -> files.stream().anyMatch(file -> file.overlaps(range)))
        .toList();
  }

  /** Groups files so that each overlaps only others of its group. */
  private static List<List<SortedFile>> knots(List<SortedFile> files) {
    List<List<SortedFile>> knots = new ArrayList<>();
    Bytes end = null;
    for (SortedFile file : byFirstKey(files)) {
      if (end == null || file.first().compareTo(end) > 0) {
        knots.add(new ArrayList<>());
      }
      knots.getLast().add(file);
      end = end == null || file.last().compareTo(end) > 0 ? file.last() : end;
    }
    return knots;
  }

  private static List<SortedFile> byFirstKey(List<SortedFile> files) {
    return files.stream().sorted(Comparator.comparing(SortedFile::first)).toList();
  }
}
