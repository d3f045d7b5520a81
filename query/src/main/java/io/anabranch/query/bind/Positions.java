package io.anabranch.query.bind;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns that a statement picks without naming them, beside or under a {@code *}: by an
 * ordinal, a list of aliases, DISTINCT or UNION. Another schema may make it pick others.
 */
public final class Positions {
  private record Choice(int clause, List<ResultColumn.Place> columns) {}

  private final Set<Choice> choices = new HashSet<>();
  private final Set<Choice> aliased = new HashSet<>();
  private int clauses;

  /** Returns whether this plan picks all that an earlier one did, apart from aliases. */
  public boolean keeps(Positions earlier) {
    return choices.containsAll(earlier.choices);
  }

  /** Returns whether each alias still names the column that it named in an earlier plan. */
  public boolean keepsAliases(Positions earlier) {
    return aliased.containsAll(earlier.aliased);
  }

  /** Notes that a list of aliases names these of the columns. */
  void noteAliased(List<ResultColumn> named, List<ResultColumn> columns) {
    if (hasStar(columns)) {
      aliased.add(new Choice(clauses++, places(named)));
    }
  }

  /** Notes that a clause picks these of the columns, and no others. */
  void notePicked(List<ResultColumn> picked, List<ResultColumn> columns) {
    if (hasStar(columns)) {
      choices.add(new Choice(clauses++, places(picked)));
    }
  }

  /** Notes that each column is united with the one at its position. More pairs may come. */
  void notePaired(List<ResultColumn> left, List<ResultColumn> right) {
    if (hasStar(left) || hasStar(right)) {
      int clause = clauses++;
      IntStream.range(0, left.size())
          .mapToObj(i -> new Choice(clause, places(List.of(left.get(i), right.get(i)))))
          .forEach(choices::add);
    }
  }

  private static boolean hasStar(List<ResultColumn> columns) {
    return places(columns).stream().anyMatch(place -> place.column() != null);
  }

  private static List<ResultColumn.Place> places(List<ResultColumn> columns) {
    return columns.stream().map(ResultColumn::place).filter(Objects::nonNull).toList();
  }
}
