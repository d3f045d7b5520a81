package io.anabranch.query.access;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.query.run.Probe;
import io.anabranch.query.run.QueryLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the primary key or an index for a condition. There are no statistics, so it goes by rules:
 * a whole unique key or ranges within {@code anabranch_few_keys}, then the most leading parts
 * fixed, then a range, then the wanted order, then a partial index. The primary key wins a tie. The
 * runners-up go along, and a shard that finds the choice long {@linkplain AccessPath#rivals may
 * take one of them}.
 */
public final class AccessChooser {
  private static final int MOST_ALTERNATIVE_WORK = 1_000_000;
  private static final int MOST_RANGES_OF_A_KEY = 8;
  private static final int MOST_RIVAL_INDEXES = 8;
  private static final int MOST_RANGES_OF_A_RIVAL = 4096;
  private static final int WHOLE_UNIQUE_KEY = 1000;

  private record Candidate(
      @Nullable Index index, List<KeySpan> spans, AccessPath.Direction direction, int score) {
    boolean narrows() {
      return spans.getFirst().isBounded() || (index != null && index.predicate() != null);
    }
  }

  private final Table table;
  private final Expr shardKey;
  private final List<Expr> filter;
  private final List<Expr> conjuncts;
  private final Constraints constraints;

  public AccessChooser(Table table, List<Expr> conditions) {
    this(table, conditions, List.of());
  }

  private AccessChooser(Table table, List<Expr> conditions, List<Expr> joinKeys) {
    this.table = table;
    this.shardKey = table.column(table.shardKey()).reference();
    this.filter = conditions;
    this.conjuncts = Stream.concat(conditions.stream(), joinKeys.stream()).toList();
    this.constraints = new Constraints(conjuncts);
  }

  /** Guesses which share of a table's rows must be read for these conditions. */
  public static double selectivity(Table table, List<Expr> conditions) {
    return Math.pow(
        2, -(double) (new AccessChooser(table, conditions).best(List.of(), false).score() >> 2));
  }

  /**
   * Chooses how to read the rows that a join wants. The path has no probe if its keys would not
   * narrow it.
   */
  public AccessPath choose(List<Index.Part> order, Probe probe, List<Expr> joinKeys) {
    Candidate best = new AccessChooser(table, filter, joinKeys).best(order, false);
    boolean serves =
        best.spans().stream().mapToLong(KeySpan::size).sum() <= MOST_RANGES_OF_A_KEY
            && best.spans().stream()
                .allMatch(span ->
                    span.prefix().stream()
                        .flatMap(List::stream)
                        .anyMatch(value -> probe.key().contains(value.expr())));
    return serves ? path(best, probe, candidates(order, false), order) : choose(order, false);
  }

  /**
   * Chooses how to read a table.
   *
   * @param limited whether only the first rows in order are wanted, which makes an index worth
   *     reading for its order alone
   */
  public AccessPath choose(List<Index.Part> order, boolean limited) {
    List<Candidate> all = candidates(order, limited);
    return path(best(all), null, all, order);
  }

  private AccessPath path(
      Candidate best, @Nullable Probe probe, List<Candidate> all, List<Index.Part> order) {
    boolean ordersRows = order.stream().anyMatch(part -> !constraints.fixes(part.value()));
    return path(
        best,
        probe,
        rivals(best, all, ordersRows)
            .map(rival -> path(rival, null, List.of(), ordersRows))
            .toList(),
        ordersRows);
  }

  private Stream<Candidate> rivals(Candidate best, List<Candidate> all, boolean ordersRows) {
    if (best.score() >= 4 * WHOLE_UNIQUE_KEY
        || filter.stream().anyMatch(each -> Exprs.volatility(each) == Volatility.VOLATILE)) {
      return Stream.empty();
    }
    Stream<Candidate> indexes =
        all.stream()
            .skip(1)
            .filter(each ->
                each.narrows()
                    || (ordersRows && each.direction() != AccessPath.Direction.UNORDERED))
            .sorted(Comparator.comparingInt(Candidate::score).reversed())
            .limit(MOST_RIVAL_INDEXES);
    return Stream.concat(Stream.of(all.getFirst()), indexes)
        .filter(each -> !Objects.equals(each.index(), best.index()))
        .filter(
            each -> each.spans().stream().mapToLong(KeySpan::size).sum() <= MOST_RANGES_OF_A_RIVAL);
  }

  private AccessPath path(
      Candidate best, @Nullable Probe probe, List<AccessPath> rivals, boolean ordersRows) {
    return new AccessPath(
        table,
        best.index(),
        best.spans(),
        filter.isEmpty() ? null : filter.size() == 1 ? filter.getFirst() : new Expr.And(filter),
        best.direction(),
        probe,
        rivals,
        ordersRows);
  }

  private Candidate best(List<Index.Part> order, boolean limited) {
    return best(candidates(order, limited));
  }

  /** The first of the best wins. */
  private static Candidate best(List<Candidate> all) {
    return Collections.max(all, Comparator.comparingInt(Candidate::score));
  }

  /** Returns the primary key, and then each index that is of any use. */
  private List<Candidate> candidates(List<Index.Part> order, boolean limited) {
    List<Candidate> all = new ArrayList<>();
    all.add(fewKeys(order).orElseGet(() -> candidate(null, keyParts(table), order)));
    for (Index stored : table.indexes()) {
      Index index = stored.map(IndexZones::withoutCurrent);
      if (index.predicate() == null || constraints.implies(index.predicate())) {
        Candidate candidate = candidate(index, index.parts(), order);
        if (candidate.narrows() || limited) {
          all.add(candidate);
        }
      }
    }
    return all;
  }

  /** Returns the ranges of the primary key that the statement says are short. */
  private Optional<Candidate> fewKeys(List<Index.Part> order) {
    List<Index.Part> parts = keyParts(table);
    for (Expr conjunct : filter) {
      if (conjunct instanceof Expr.Call call && call.function().equals("anabranch_few_keys")) {
        Candidate ranges =
            new AccessChooser(table, Exprs.conjuncts(call.arguments().getFirst()))
                .candidate(null, parts, order);
        if (ranges.narrows()) {
          return Optional.of(
              new Candidate(null, ranges.spans(), direction(parts, order), 4 * WHOLE_UNIQUE_KEY));
        }
      }
    }
    return Optional.empty();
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
    AccessPath.Direction direction = direction(parts, order);
    int score =
        4 * tightness(spans, parts, unique)
            + (direction == AccessPath.Direction.UNORDERED ? 0 : 2)
            + (index != null && index.predicate() != null ? 1 : 0);
    return new Candidate(index, spans, direction, score);
  }

  /** Returns a span for each alternative, or none if the other conditions multiply them too far. */
  private List<KeySpan> spansOf(Expr.Or or, List<Index.Part> parts) {
    long room = QueryLimits.KEY_RANGES + Exprs.walk(or).count();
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
                ? WHOLE_UNIQUE_KEY
                : 4 * span.prefix().size()
                    + (span.lower() == null ? 0 : 1)
                    + (span.upper() == null ? 0 : 1))
        .min()
        .orElse(0);
  }

  private AccessPath.Direction direction(List<Index.Part> parts, List<Index.Part> order) {
    // A join's key has many values in one read, so it fixes nothing.
    var ofAllRows = new Constraints(filter);
    List<Index.Part> offered =
        parts.stream().filter(part -> !ofAllRows.fixes(part.value())).toList();
    List<Index.Part> wanted =
        order.stream().filter(part -> !ofAllRows.fixes(part.value())).toList();
    if (wanted.size() > offered.size()) {
      return AccessPath.Direction.UNORDERED;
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
        return AccessPath.Direction.UNORDERED;
      }
    }
    return backward ? AccessPath.Direction.BACKWARD : AccessPath.Direction.FORWARD;
  }
}
