package io.anabranch.model.regex;

import com.google.common.base.Verify;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.regex.Automaton.Edge;
import io.anabranch.model.regex.Syntax.Preference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * Runs stretches of an automaton over one text, forwards or backwards, in all their states at once.
 * One run therefore costs at most the text's length times the number of states.
 */
final class Scanner {
  private static final long MAX_STEPS = 1_000_000_000;

  private final Automaton automaton;
  private final String text;
  private final LongConsumer counter;

  /** For each state, the last round that reached it. A round is one place of one run. */
  private final int[] reachedIn;

  private int[] active;
  private int[] following;
  private int count;
  private int round;
  private long steps;

  Scanner(Automaton automaton, String text, LongConsumer counter) {
    this.counter = counter;
    this.automaton = automaton;
    this.text = text;
    reachedIn = new int[automaton.size()];
    active = new int[16];
    following = new int[active.length];
  }

  /** Returns the end that a part prefers, among those that it can reach and that are allowed. */
  int end(Part part, int from, int limit, IntPredicate allowed) {
    int best = -1;
    start(part.entry());
    for (int at = from; ; at = read(at, part.exit(), true)) {
      if (spread(at, part.exit(), true) && allowed.test(at)) {
        best = at;
      }
      if (at == limit || count == 0 || (best >= 0 && part.preference() == Preference.SHORTEST)) {
        Verify.verify(best >= 0, "a part of a match does not match");
        return best;
      }
    }
  }

  /** Returns the lengths that the way between two states can match, if it must end at one place. */
  BitSet lengthsBefore(int entry, int exit, int limit, int end) {
    return backwards(entry, exit, limit, end, false);
  }

  /** Returns the places where a match of a part starts, counted back from the end of the text. */
  BitSet startsFromEnd(Part part) {
    return backwards(part.entry(), part.exit(), 0, text.length(), true);
  }

  private BitSet backwards(int entry, int exit, int limit, int end, boolean endsAnywhere) {
    BitSet distances = new BitSet();
    start(exit);
    for (int at = end; ; at = read(at, entry, false)) {
      if (endsAnywhere) {
        reach(exit);
      }
      if (spread(at, entry, false)) {
        distances.set(end - at);
      }
      if (at == limit || count == 0) {
        return distances;
      }
    }
  }

  private void start(int state) {
    round++;
    count = 0;
    reach(state);
  }

  /** Follows the edges that read nothing, up to the goal, and returns whether that was reached. */
  private boolean spread(int at, int goal, boolean forwards) {
    for (int i = 0; i < count; i++) {
      for (Edge edge : edges(following[i], goal, forwards)) {
        if (edge.reads() == null && (edge.anchor() == null || edge.anchor().holds(text, at))) {
          reach(edge.to());
        }
      }
    }
    return reachedIn[goal] == round;
  }

  /** Follows the edges that read the next character, and returns the place after it. */
  private int read(int at, int goal, boolean forwards) {
    int c = forwards ? text.codePointAt(at) : text.codePointBefore(at);
    int[] spare = active;
    active = following;
    following = spare;
    int activeCount = count;
    counter.accept(activeCount);
    count = 0;
    round++;
    for (int i = 0; i < activeCount; i++) {
      for (Edge edge : edges(active[i], goal, forwards)) {
        if (edge.reads() != null && edge.reads().test(c)) {
          reach(edge.to());
        }
      }
    }
    return at + (forwards ? Character.charCount(c) : -Character.charCount(c));
  }

  private List<Edge> edges(int state, int goal, boolean forwards) {
    return state == goal ? List.of() : automaton.edges(state, forwards);
  }

  private void reach(int state) {
    if (reachedIn[state] == round) {
      return;
    }
    if (++steps > MAX_STEPS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the regular expression takes too many steps on this text");
    }
    reachedIn[state] = round;
    if (count == following.length) {
      following = Arrays.copyOf(following, 2 * count);
    }
    following[count++] = state;
  }
}
