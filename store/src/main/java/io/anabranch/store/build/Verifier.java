package io.anabranch.store.build;

import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads a build's members back at one moment, and compares them with the tallies of what was
 * computed.
 */
final class Verifier {
  private record Piece(Space space, KeyRange range) {}

  private final Rocks rocks;
  private final Build build;
  private final Crew crew;

  Verifier(Rocks rocks, Build build, Crew crew) {
    this.rocks = rocks;
    this.build = build;
    this.crew = crew;
  }

  static void requireEqual(String what, Tally expected, Tally found) {
    if (!expected.equals(found)) {
      throw Failures.damaged(what + " should have " + expected + ", not " + found);
    }
  }

  void verify() {
    List<Space> spaces =
        build.members().stream()
            .flatMap(
                member -> Objects.requireNonNull(build.spaces().get(member.id())).all().stream())
            .toList();
    try (View view = crew.view()) {
      List<Piece> pieces = crew.run(() -> pieces(view, spaces));
      List<Tally> tallies = crew.runAll(pieces.size(), i -> read(view, pieces.get(i)));
      Map<Space, Tally> found = new HashMap<>();
      for (int i = 0; i < pieces.size(); i++) {
        found.merge(pieces.get(i).space(), tallies.get(i), Tally::plus);
      }
      found.forEach(
          (space, tally) -> requireEqual("the built " + space, Tally.read(view, space), tally));
      Tally source = build.live() ? Tally.read(view, build.input().live()) : build.input().tally();
      requireEqual(
          "the rows taken from " + build.source(), source, Tally.read(view, build.consumed()));
    }
  }

  private List<Piece> pieces(View view, List<Space> spaces) {
    List<Piece> pieces = new ArrayList<>();
    for (Space space : spaces) {
      long target = Ranges.targetBytes(rocks.size(space, KeyRange.ALL), crew.workers());
      Ranges.between(Ranges.cuts(rocks, view, space, target))
          .forEach(range -> pieces.add(new Piece(space, range)));
    }
    return pieces;
  }

  private Tally read(View view, Piece piece) {
    Tally.Counter counter = new Tally.Counter();
    Shift shift = crew.shift();
    try (Scan scan = view.scan(piece.space(), piece.range(), SpaceScan.Order.BULK)) {
      while (scan.next()) {
        counter.add(scan.key(), scan.value());
        shift.worked(scan.key().length() + scan.value().length());
      }
    }
    return counter.tally();
  }
}
