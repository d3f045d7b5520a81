package io.anabranch.raft.log;

import java.util.ArrayList;
import java.util.List;

/**
 * A few committed positions, which outlast the log: those on both sides of each jump in the term,
 * and the latest. Terms never fall along one history, so two replicas whose landmarks do not fit
 * into one rising line have gone different ways. A landmark that is missing can hide a fork, but
 * never shows a false one.
 */
public record Landmarks(List<Position> positions) {
  public static final Landmarks NONE = new Landmarks(List.of());

  /** Two for each jump, and so many fit into the ballot's slot. */
  private static final int MOST = 128;

  public Position last() {
    return positions.isEmpty() ? Position.START : positions.getLast();
  }

  /** Adds what a log shows through a committed index. */
  public Landmarks through(EntryTerms terms, long committed) {
    Position latest = terms.at(committed);
    if (latest.equals(last()) || (latest.index() < last().index() && fit(latest, last()))) {
      return this;
    }
    var added = new ArrayList<>(List.of(latest));
    long start = terms.termStart(committed);
    while (start > terms.baseIndex() && terms.at(start).compareTo(last()) > 0) {
      added.addAll(0, List.of(terms.at(start - 1), terms.at(start)));
      start = terms.termStart(start - 1);
    }
    // After an override, the group may have gone on without what was committed here.
    var all = new ArrayList<>(positions);
    all.removeIf(old -> !added.stream().allMatch(position -> fit(old, position)));
    all.addAll(added);
    return thinned(all.stream().distinct().sorted().toList());
  }

  /** Returns whether no single history holds both these and the others. */
  public boolean contradict(Landmarks others) {
    return positions.stream()
        .anyMatch(own -> others.positions.stream().anyMatch(other -> !fit(own, other)));
  }

  private static boolean fit(Position one, Position other) {
    return one.index() == other.index()
        ? one.term() == other.term()
        : one.index() < other.index() == one.compareTo(other) < 0;
  }

  private static Landmarks thinned(List<Position> all) {
    var kept = new ArrayList<Position>();
    for (int i = 0; i < all.size(); i++) {
      if (i == all.size() - 1
          || jumps(all.get(i), all.get(i + 1))
          || (i > 0 && jumps(all.get(i - 1), all.get(i)))) {
        kept.add(all.get(i));
      }
    }
    return new Landmarks(List.copyOf(kept.subList(Math.max(0, kept.size() - MOST), kept.size())));
  }

  private static boolean jumps(Position before, Position after) {
    return after.term() - before.term() > 1 && after.index() - before.index() == 1;
  }
}
