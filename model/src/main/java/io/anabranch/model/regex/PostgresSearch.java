package io.anabranch.model.regex;

import io.anabranch.model.regex.Syntax.Preference;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches by PostgreSQL's rules. The match that starts first wins, and the pattern's first
 * preference settles its length. Only then is it shared out among the parts, from left to right.
 */
final class PostgresSearch implements Search {
  private final Part whole;
  private final String text;
  private final int groupCount;
  private final Scanner scanner;
  private final BitSet startsFromEnd;
  private int start;
  private int end;
  private @Nullable String @Nullable [] groups;

  PostgresSearch(Automaton automaton, int groupCount, String text, LongConsumer steps) {
    this.text = text;
    this.groupCount = groupCount;
    whole = automaton.whole();
    scanner = new Scanner(automaton, text, steps);
    startsFromEnd = scanner.startsFromEnd(whole);
  }

  @Override
  public boolean find(int from) {
    int fromEnd = startsFromEnd.previousSetBit(text.length() - from);
    if (fromEnd < 0) {
      return false;
    }
    start = text.length() - fromEnd;
    end = scanner.end(whole, start, text.length(), _ -> true);
    groups = null;
    return true;
  }

  @Override
  public int start() {
    return start;
  }

  @Override
  public int end() {
    return end;
  }

  @Override
  public int groupCount() {
    return groupCount;
  }

  @Override
  public @Nullable String group(int number) {
    if (number == 0) {
      return text.substring(start, end);
    }
    if (groups == null) {
      groups = new String[groupCount + 1];
      share(whole, start, end, groups);
    }
    return groups[number];
  }

  /** Sets the groups inside a part that is known to match a stretch of the text. */
  private void share(Part part, int from, int to, @Nullable String[] found) {
    switch (part.inside()) {
      case Part.Plain _ -> {}
      case Part.Captured(int group, Part inside) -> {
        found[group] = text.substring(from, to);
        share(inside, from, to, found);
      }
      case Part.FirstOf(List<Part> parts) ->
          parts.stream()
              .filter(alternative -> matches(alternative, from, to))
              .findFirst()
              .ifPresent(alternative -> share(alternative, from, to, found));
      case Part.InTurn(List<Part> parts) -> {
        int at = from;
        for (int i = 0; i < parts.size() - 1; i++) {
          BitSet rest = scanner.lengthsBefore(parts.get(i + 1).entry(), part.exit(), at, to);
          int middle = scanner.end(parts.get(i), at, to, place -> rest.get(to - place));
          share(parts.get(i), at, middle, found);
          at = middle;
        }
        share(parts.getLast(), at, to, found);
      }
      case Part.Repeated repeated -> shareRepeats(repeated, from, to, found);
    }
  }

  private void shareRepeats(Part.Repeated repeated, int from, int to, @Nullable String[] found) {
    Part copy = repeated.copies().getFirst();
    if (from == to) {
      if (copy.preference() != Preference.SHORTEST && matches(copy, from, to)) {
        share(copy, from, to, found);
      }
      return;
    }
    BitSet lastRest = new BitSet();
    int at = from;
    for (int i = 0; ; i++) {
      int begin = at;
      if (i < repeated.copies().size()) {
        copy = repeated.copies().get(i);
        Part later = repeated.rests().get(i);
        lastRest = scanner.lengthsBefore(later.entry(), later.exit(), begin, to);
      }
      BitSet rest = lastRest;
      at = scanner.end(copy, begin, to, place -> place > begin && rest.get(to - place));
      if (at == to) {
        share(copy, begin, to, found);
        return;
      }
    }
  }

  private boolean matches(Part part, int from, int to) {
    return scanner.lengthsBefore(part.entry(), part.exit(), from, to).get(to - from);
  }
}
