package io.anabranch.store.sst;

import io.anabranch.store.rocks.Chunk;
import java.util.Arrays;
import java.util.List;

/**
 * Merges ordered runs into the newest version of each key. It is a tree of matches that remembers
 * their losers, so an entry costs one comparison for each level. A run that wins twice in a row
 * gives all its entries below the next best run's at once.
 */
final class Tournament {
  private final Run[] runs;

  /** The first bytes of each run's key, which decide most matches. */
  private final long[] heads;

  /**
   * The loser of each match. Match m is between the winners of 2m and 2m + 1, and runs are last.
   */
  private final int[] losers;

  private int winner;
  private int lastWinner = -1;

  Tournament(List<? extends Versions.Source> sources) {
    runs = new Run[sources.size()];
    Arrays.setAll(runs, rank -> new Run(sources.get(rank), rank));
    heads = new long[runs.length];
    losers = new int[runs.length];
    for (int run = 0; run < runs.length; run++) {
      heads[run] = runs[run].moveTo(0);
    }
    winner = play(1);
  }

  /** Adds entries until the chunk is full or the runs have ended. */
  void fill(Chunk into) {
    while (!into.isFull() && !runs[winner].ended) {
      Run run = runs[winner];
      int to = run.at + 1;
      if (!run.hidden) {
        if (winner == lastWinner) {
          to = endOfLead(run);
        }
        run.versions.copy(run.at, to, into);
      }
      heads[winner] = run.moveTo(to);
      lastWinner = winner;
      replay();
    }
  }

  private int play(int match) {
    if (match >= runs.length) {
      return match - runs.length;
    }
    int first = play(2 * match);
    int second = play(2 * match + 1);
    boolean firstWins = beats(first, second);
    losers[match] = firstWins ? second : first;
    return firstWins ? first : second;
  }

  private void replay() {
    int best = winner;
    for (int match = (best + runs.length) >> 1; match > 0; match >>= 1) {
      int other = losers[match];
      // No branch could predict who wins, so the two change places by arithmetic.
      int swap = (other ^ best) & (beats(other, best) ? -1 : 0);
      losers[match] = other ^ swap;
      best ^= swap;
    }
    winner = best;
  }

  private boolean beats(int first, int second) {
    return heads[first] != heads[second]
        ? heads[first] < heads[second]
        : runs[first].beats(runs[second]);
  }

  /** Returns the winner's first entry that is not below the key of every other run. */
  private int endOfLead(Run run) {
    int second = -1;
    for (int match = (winner + runs.length) >> 1; match > 0; match >>= 1) {
      second = second < 0 || beats(losers[match], second) ? losers[match] : second;
    }
    Chunk entries = run.versions.entries();
    if (second < 0 || runs[second].ended) {
      return entries.count();
    }
    Run rival = runs[second];
    // Steps that double find a short lead at once, and a long one in a few.
    int end = run.at + 1;
    int limit = entries.count();
    for (int step = 1; end < limit; step = Math.min(2 * step, (limit - end + 1) / 2)) {
      int entry = end + step - 1;
      long head = entries.head(entry);
      if (head > heads[second]
          || (head == heads[second]
              && entries.compareKeys(entry, rival.versions.entries(), rival.at) >= 0)) {
        limit = entry;
      } else {
        end = entry + 1;
      }
    }
    return end;
  }

  private static final class Run {
    private final Versions.Source source;

    /** Decides between equal numbers, which files of two replicas can have: see {@link Layers}. */
    private final int rank;

    private final Versions versions = new Versions();
    private int at;
    private boolean ended;

    /**
     * Whether another run has a newer version of this key. Every run but the winner has lost a
     * match to a key no higher than its own, so no older version of the winner's key is missed.
     */
    private boolean hidden;

    Run(Versions.Source source, int rank) {
      this.rank = rank;
      this.source = source;
    }

    /** Returns the head of the key there. */
    long moveTo(int entry) {
      hidden = false;
      at = entry;
      return at < versions.entries().count() ? versions.entries().head(at) : refill();
    }

    private long refill() {
      at = 0;
      versions.clear();
      while (versions.entries().count() == 0) {
        if (!source.fill(versions)) {
          ended = true;
          return Long.MAX_VALUE;
        }
      }
      return versions.entries().head(0);
    }

    boolean beats(Run other) {
      if (ended || other.ended) {
        return !ended;
      }
      int order = versions.entries().compareKeys(at, other.versions.entries(), other.at);
      if (order != 0) {
        return order < 0;
      }
      long lead = versions.sequence(at) - other.versions.sequence(other.at);
      boolean newer = lead != 0 ? lead > 0 : rank > other.rank;
      (newer ? other : this).hidden = true;
      return newer;
    }
  }
}
