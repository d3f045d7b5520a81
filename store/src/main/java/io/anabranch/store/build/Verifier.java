package io.anabranch.store.build;

import io.anabranch.base.worker.TaskContext;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares a loaded build with its source, and with the tallies of what was computed. */
final class Verifier {
  private final Build build;
  private final TaskRunner runner;
  private final List<Space> spaces;

  Verifier(Build build, TaskRunner runner) {
    this.build = build;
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

  /** Reads a build through RocksDB, for one whose files were not read back here. */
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

  /** Checks only that catching up has left out no row. */
  void verifyCaughtUp() {
    runner
        .workers()
        .chore(() -> {
          try (View view = runner.view()) {
            return expected(view);
          }
        });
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
