package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.KeySpan;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the primary key or an index for a condition. There are no statistics, so it goes by rules:
 * a whole unique key, then the most leading parts fixed, then a range, then the wanted order, then
 * a partial index. The primary key wins a tie.
 */
final class AccessChooser {
  private static final int MOST_ALTERNATIVE_WORK = 1_000_000;

  private record Candidate(
      @Nullable Index index, List<KeySpan> spans, Access.Direction direction, int score) {}

  private final Table table;
  private final Expr shardKey;
  private final List<Expr> conjuncts;
  private final Constraints constraints;

  private AccessChooser(Table table, @Nullable Expr filter) {
    this.table = table;
    this.shardKey = table.column(table.shardKey()).reference();
    this.conjuncts = filter == null ? List.of() : Exprs.conjuncts(filter);
    this.constraints = new Constraints(conjuncts);
  }

  /**
   * Chooses how to read a table.
   *
   * @param limited whether only the first rows in order are wanted, which makes an index worth
   *     reading for its order alone
   */
  static Access choose(
      Planning planning,
      Table table,
      @Nullable Expr filter,
      List<Index.Part> order,
      boolean limited) {
    AccessChooser chooser = new AccessChooser(table, filter);
    Candidate best = chooser.candidate(null, keyParts(table), order);
    for (Index stored : table.indexes()) {
      Index index = stored.map(IndexZones::withoutCurrent);
      if (index.predicate() == null || chooser.constraints.implies(index.predicate())) {
        Candidate candidate = chooser.candidate(index, index.parts(), order);
        boolean useful =
            candidate.spans().getFirst().isBounded() || index.predicate() != null || limited;
        if (useful && candidate.score() > best.score()) {
          best = candidate;
        }
      }
    }
    Access access = new Access(table, best.index(), best.spans(), filter, best.direction());
    planning.tableReads++;
    planning.steps.add(access.describe());
    return access;
  }

  private static List<Index.Part> keyParts(Table table) {
    return table.keyColumns().stream()
        .map(column -> new Index.Part(column.reference(), false, false))
        .toList();
  }

  private Candidate candidate(
      @Nullable Index index, List<Index.Part> parts, List<Index.Part> order) {
    boolean unique = index == null || index.unique();
    List<KeySpan> spans = List.of(constraints.span(parts, shardKey));
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.Or or
          && (long) or.operands().size() * conjuncts.size() < MOST_ALTERNATIVE_WORK) {
        List<KeySpan> alternatives = spansOf(or, parts);
        if (tightness(alternatives, parts, unique) > tightness(spans, parts, unique)) {
          spans = alternatives;
        }
      }
    }
    Access.Direction direction = direction(parts, order);
    int score =
        4 * tightness(spans, parts, unique)
            + (direction == Access.Direction.UNORDERED ? 0 : 2)
            + (index != null && index.predicate() != null ? 1 : 0);
    return new Candidate(index, spans, direction, score);
  }

  /** Returns a span for each alternative, or none if the other conditions multiply them too far. */
  private List<KeySpan> spansOf(Expr.Or or, List<Index.Part> parts) {
    long room = Limits.KEY_RANGES + Exprs.walk(or).count();
    List<KeySpan> spans = new ArrayList<>();
    for (Expr alternative : or.operands()) {
      KeySpan span =
          new Constraints(
                  Stream.concat(Exprs.conjuncts(alternative).stream(), conjuncts.stream()).toList())
              .span(parts, shardKey);
      room -= span.size();
      if (room < 0) {
        return List.of();
      }
      spans.add(span);
    }
    return spans;
  }

  /** Rates a union of spans by its widest. */
  private static int tightness(List<KeySpan> spans, List<Index.Part> parts, boolean unique) {
    return spans.stream()
        .mapToInt(span ->
            unique
                    && span.prefix().size() == parts.size()
                    && span.prefix().stream().noneMatch(List::isEmpty)
                ? 1000
                : 4 * span.prefix().size()
                    + (span.lower() == null ? 0 : 1)
                    + (span.upper() == null ? 0 : 1))
        .min()
        .orElse(0);
  }

  private Access.Direction direction(List<Index.Part> parts, List<Index.Part> order) {
    List<Index.Part> offered =
        parts.stream().filter(part -> !constraints.fixes(part.value())).toList();
    List<Index.Part> wanted =
        order.stream().filter(part -> !constraints.fixes(part.value())).toList();
    if (wanted.size() > offered.size()) {
      return Access.Direction.UNORDERED;
    }
    boolean backward =
        !wanted.isEmpty() && wanted.getFirst().descending() != offered.getFirst().descending();
    for (int i = 0; i < wanted.size(); i++) {
      Index.Part want = wanted.get(i);
      Index.Part have = offered.get(i);
      // Only a primary key is never NULL: a branch shows production's rows even if they break NOT
      // NULL.
      boolean nullsAgree =
          (want.nullsFirst() != have.nullsFirst()) == backward
              || (want.value() instanceof Expr.ColumnRef column
                  && table.hasPrimaryKey()
                  && table.primaryKey().columns().contains(column.column()));
      if (!want.value().equals(have.value())
          || (want.descending() != have.descending()) != backward
          || !nullsAgree) {
        return Access.Direction.UNORDERED;
      }
    }
    return backward ? Access.Direction.BACKWARD : Access.Direction.FORWARD;
  }
}
