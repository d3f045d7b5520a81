package io.anabranch.store.build;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads a build's members back as of one moment, and compares them with the tallies of what was
 * computed.
 */
final class Verifier {
  /** Part of a space, which one task reads. */
  record Piece(Space space, KeyRange range) {}

  /**
   * The moment that is read back. The links keep its files, so it outlasts a restart.
   *
   * @param sequence RocksDB's number of the last write before it
   */
  record Moment(
      long sequence, List<TableFile> links, List<Piece> pieces, Map<Space, Tally> expected) {}

  private final Rocks rocks;
  private final Build build;
  private final BuildFolder buildFolder;
  private final TaskRunner runner;
  private final List<Space> spaces;

  Verifier(Rocks rocks, Build build, BuildFolder buildFolder, TaskRunner runner) {
    this.rocks = rocks;
    this.build = build;
    this.buildFolder = buildFolder;
    this.runner = runner;
    spaces =
        build.members().stream()
            .flatMap(
                member -> Objects.requireNonNull(build.spaces().get(member.id())).all().stream())
            .toList();
  }

  static void requireEqual(String what, Tally expected, Tally found) {
    if (!expected.equals(found)) {
      throw Failures.damaged(what + " should have " + expected + ", not " + found);
    }
  }

  /** Reads a small build through RocksDB, which needs no flush. */
  void verifyInPlace() {
    runner.runInNode(context -> {
      try (View view = runner.view()) {
        expected(view)
            .forEach((space, tally) ->
                requireEqual(
                    "the built " + space,
                    tally,
                    tally(view.scan(space, KeyRange.ALL, SpaceScan.Order.BULK), context)));
        return true;
      }
    });
  }

  /** Reads a build from the files of its own families. No two of its spaces share a slot. */
  void verifyFiles(Meter meter) {
    Moment moment =
        runner.chore(() -> runner.guard(() -> runner.once("moment", Moment.class, this::moment)));
    List<Piece> pieces = moment.pieces();
    List<Tally> tallies = runner.runAll(pieces.size(), i -> read(moment, i, meter));
    Map<Space, Tally> found = new HashMap<>();
    for (int i = 0; i < pieces.size(); i++) {
      found.merge(pieces.get(i).space(), tallies.get(i), Tally::plus);
    }
    for (Space space : spaces) {
      requireEqual(
          "the built " + space,
          Objects.requireNonNull(moment.expected().get(space)),
          found.getOrDefault(space, Tally.ZERO));
    }
  }

  private Moment moment() {
    try (View view = runner.view()) {
      Map<Space, Tally> expected = expected(view);
      // The open view keeps the versions that it sees in whatever files are written meanwhile.
      rocks.families().flush();
      Folders.create(buildFolder.folder());
      List<TableFile> links =
          spaces.stream()
              .map(Space::family)
              .distinct()
              .flatMap(
                  family -> rocks.link(family, _ -> true, buildFolder.folder(), "moment.").stream())
              .toList();
      List<Piece> pieces = new ArrayList<>();
      for (Space space : spaces) {
        if (links.stream().anyMatch(file -> file.overlaps(space, KeyRange.ALL))) {
          long target = Ranges.targetBytes(rocks.size(space, KeyRange.ALL), runner.workers());
          Ranges.between(Ranges.cuts(rocks, view, space, target))
              .forEach(range -> pieces.add(new Piece(space, range)));
        }
      }
      return new Moment(view.sequence(), links, pieces, expected);
    }
  }

  /** Returns the members' tallies, once it is plain that they reflect the whole source. */
  private Map<Space, Tally> expected(View view) {
    Tally source = build.live() ? Tally.read(view, build.input().live()) : build.input().tally();
    requireEqual(
        "the rows taken from " + build.source(), source, Tally.read(view, build.consumed()));
    Map<Space, Tally> tallies = new LinkedHashMap<>();
    spaces.forEach(space -> tallies.put(space, Tally.read(view, space)));
    return tallies;
  }

  private Tally read(Moment moment, int number, Meter meter) {
    Piece piece = moment.pieces().get(number);
    var task =
        new TallyTask(
            buildFolder.range(moment.links(), piece.space(), piece.range(), moment.sequence()));
    Tally tally = runner.once("read." + number, Tally.class, () -> runner.run(task));
    meter.verifiedOneOf(moment.pieces().size());
    Failpoints.reach("build.piece-read");
    return tally;
  }

  private static Tally tally(Scan scan, TaskContext context) {
    Tally.Counter counter = new Tally.Counter();
    try (scan) {
      while (scan.next()) {
        Span key = scan.key();
        Span value = scan.value();
        counter.add(key, value);
        context.worked(key.length() + value.length());
      }
    }
    return counter.tally();
  }
}
