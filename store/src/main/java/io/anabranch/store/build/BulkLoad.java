package io.anabranch.store.build;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.rocks.View;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Spaces;
import io.anabranch.store.tree.Tally;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a build's members, as of its start, as SST files, and puts them in a column family of their
 * own.
 */
final class BulkLoad {
  /** RocksDB stops all writes while it opens new files, for about a millisecond each. */
  private static final int FILES_PER_INGEST = 2;

  /** How the work is divided. It is recorded, so that a restart finds the same tasks. */
  record Plan(List<KeyRange> ranges, long rangeBytes) {}

  private final Rocks rocks;
  private final Build build;
  private final BuildFolder buildFolder;
  private final TaskRunner runner;
  private final Meter meter;
  private final ReadBack readBack;

  BulkLoad(Rocks rocks, Build build, BuildFolder buildFolder, TaskRunner runner, Meter meter) {
    this.rocks = rocks;
    this.build = build;
    this.buildFolder = buildFolder;
    this.runner = runner;
    this.meter = meter;
    readBack = new ReadBack(build, buildFolder, runner);
  }

  /**
   * Returns verified files that do not overlap. Rows precede their children, so candidates are
   * judged in member order.
   */
  Product write() {
    Plan plan = runner.once(BuildFolder.PLAN, Plan.class, () -> runner.runInNode(_ -> plan()));
    List<KeyRange> ranges = plan.ranges();
    Product scanned =
        Product.sum(
            runner.runAll(ranges.size(), i -> scan(BuildFolder.scanName(i), ranges.get(i))));
    Verifier.requireEqual("the rows that were scanned", build.input().tally(), scanned.consumed());
    Failpoints.reach("build.scanned");
    Merger merger = new Merger(build, buildFolder, runner, plan.rangeBytes());
    Product made = scanned;
    for (int i = 0; i < build.members().size(); i++) {
      Build.Member member = build.members().get(i);
      Output candidates = new Output(i, Output.Kind.CANDIDATES);
      Product judged = merger.judge(candidates, made.files(candidates));
      Verifier.requireEqual(
          "the sorted entries of " + member.id(), made.tally(candidates), judged.consumed());
      made = Product.sum(List.of(made, judged));
    }
    List<SortedFile> files = new ArrayList<>();
    for (Output output : made.files().stream().map(SortedFile::output).distinct().toList()) {
      if (output.kind() != Output.Kind.CANDIDATES) {
        files.addAll(merger.untangle(output, made.files(output)));
      }
    }
    var whole = new Product(files, made.tallies(), scanned.consumed(), scanned.consumedBytes());
    readBack.verify(whole);
    return whole;
  }

  private Plan plan() {
    Space source = build.input().live();
    try (View view = runner.view()) {
      long sourceBytes = rocks.size(source, KeyRange.ALL);
      // An earlier release may have left the records of its own tasks.
      Folders.delete(buildFolder.folder());
      Folders.create(buildFolder.folder());
      buildFolder.requireRoom(
          (long) (sourceBytes * build.members().stream().mapToDouble(BulkLoad::diskShare).sum()));
      long rangeBytes = Ranges.targetBytes(sourceBytes, runner.workers());
      return new Plan(
          Ranges.between(
              aligned(view, Ranges.cuts(rocks, view, source, rangeBytes, runner.workers()))),
          rangeBytes);
    }
  }

  /** Guesses a member's size against the source's. Room is checked again before each file. */
  private static double diskShare(Build.Member member) {
    return switch (member.definition()) {
      case TreeDef.Rows rows -> Translator.keepsKey(rows.mapping()) ? 1.3 : 2.7;
      case TreeDef.Entries _ -> 0.3;
      case TreeDef.Rule _ -> 0;
    };
  }

  /**
   * Moves each cut back to the start of its leading column's value, unless that value fills a whole
   * range.
   */
  private List<Bytes> aligned(View view, List<Bytes> cuts) {
    LeadingColumn leading = new LeadingColumn(build.layout());
    List<Bytes> aligned = new ArrayList<>();
    Bytes previous = Bytes.EMPTY;
    for (Bytes cut : cuts) {
      Bytes key =
          Ranges.firstKey(
              view, build.input().live(), new KeyRange(cut, null), SpaceScan.Order.FORWARD);
      Bytes start = key == null ? cut : leading.of(key);
      aligned.add(start.compareTo(previous) > 0 && start.compareTo(cut) < 0 ? start : cut);
      previous = cut;
    }
    return aligned;
  }

  private Product scan(String name, KeyRange range) {
    Meter.Part part = meter.part();
    Product product = runner.makeOnce(name, () -> readBack.ofOrdered(scan(name, range, part)));
    part.finish(product);
    Failpoints.reach("build.range-done");
    return product;
  }

  /** Makes the members of one range, and records nothing. */
  Product scan(String name, KeyRange range, TaskContext.Progress progress) {
    Space source = build.input().live();
    List<TableFile> links = runner.guard(() -> link(name, source, range));
    String images = name + ".images";
    try {
      // The view comes after the links, so it has an image for every write that the files have.
      runner.runInNode(context -> {
        try (View view = runner.view();
            Scan scan = view.scan(build.input().images(), range, SpaceScan.Order.BULK)) {
          ImageFile.write(buildFolder.file(images), scan, context);
          return true;
        }
      });
      FileRange live = buildFolder.range(links, source, range, MergeScan.LATEST);
      return runner.run(new ScanTask(buildFolder.spec(build, name), live, images), progress);
    } finally {
      runner.delete(Lists.transform(links, TableFile::name));
      runner.delete(List.of(images));
    }
  }

  /** Each task links its own files, so that a long build holds on to few that were compacted. */
  private List<TableFile> link(String task, Space source, KeyRange range) {
    try (View _ = runner.view()) {
      return rocks.link(
          source.family(),
          file -> file.overlaps(source, range),
          buildFolder.folder(),
          task + ".from.");
    }
  }

  /**
   * Ingests links to the files, which themselves stay until the family is durably part of the
   * build.
   */
  void ingest(long family, List<SortedFile> files, Product whole) {
    for (List<SortedFile> group : Lists.partition(files, FILES_PER_INGEST)) {
      runner.chore(() ->
          rocks.call(_ -> {
            runner.requireWanted();
            rocks.families().ingest(family, group.stream().map(this::link).toList());
            return true;
          }));
      Failpoints.reach("build.ingested");
    }
    long expected =
        files.stream()
            .map(SortedFile::output)
            .distinct()
            .mapToLong(output -> whole.tally(output).count())
            .sum();
    long found = runner.workers().chore(() -> rocks.families().entriesInFiles(family));
    if (found != expected) {
      throw Failures.damaged(
          "the ingested files should have " + expected + " entries, not " + found);
    }
  }

  private Path link(SortedFile file) {
    Path link = buildFolder.file("link-" + file.name());
    Folders.delete(link);
    return Failures.call(() -> Files.createLink(link, buildFolder.file(file.name())));
  }

  /** Returns where the members are, and adds the tallies of those spaces. */
  Map<TreeId, Spaces> spaces(BuiltFamilies families, Product product, Map<Space, Tally> tallies) {
    Map<TreeId, Spaces> spaces = new HashMap<>();
    for (int i = 0; i < build.members().size(); i++) {
      Build.Member member = build.members().get(i);
      Output.Kind entries =
          member.definition() instanceof TreeDef.Entries ? Output.Kind.INDEX : Output.Kind.ROWS;
      List<Space> three = new ArrayList<>();
      for (Output.Kind kind : List.of(entries, Output.Kind.MISFITS, Output.Kind.CLAIMS)) {
        Output output = new Output(i, kind);
        three.add(new Space(families.of(i), output.slot()));
        tallies.put(three.getLast(), product.tally(output));
      }
      spaces.put(member.id(), Spaces.allocate(member.definition(), three.iterator()::next));
    }
    return spaces;
  }
}
