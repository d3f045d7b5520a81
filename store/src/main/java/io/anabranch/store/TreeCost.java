package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.tree.RuleTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts what it would take to keep some derived trees current, without a store and so on any one
 * thread. It computes what they would, and gives up at a limit. Costs are counted, and weighted so
 * that a unit is about a nanosecond.
 */
public final class TreeCost {
  public static final long PER_WRITE = 2_500;
  public static final long PER_BYTE = 2;

  private static final long PER_EVALUATION = 100;
  private static final long PER_TERM = 10;

  private static final class PastTheLimit extends RuntimeException {
    PastTheLimit() {
      super(null, null, false, false);
    }
  }

  private record Rate(long perRow, long perStep) {
    static Rate of(List<Expr> expressions) {
      return new Rate(
          PER_EVALUATION + PER_TERM * expressions.stream().flatMap(Exprs::walk).count(),
          CostlyExpressions.nanosPerStep(expressions));
    }
  }

  private interface Tree {
    void follow(Bytes key, @Nullable Bytes before, @Nullable Bytes after);
  }

  private long limit;
  private final Steps steps = Steps.boundedForEachRow(this::check, _ -> {});
  private final List<Tree> trees;
  private long computing;
  private long writing;
  private long perStep;
  private boolean metBound;

  /** Counts for those of the trees that follow the source, directly or through each other. */
  public TreeCost(TreeId source, Layout layout, Map<TreeId, TreeDef.Derived> trees, long limit) {
    this.limit = limit;
    this.trees = compile(source, layout, trees);
  }

  /** Counts a change of the source, and returns false once the limit is passed. */
  public boolean add(Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    try {
      trees.forEach(tree -> tree.follow(key, before, after));
    } catch (PastTheLimit _) {
      return false;
    }
    return total() <= limit;
  }

  /** Counts from nothing again. It is not for one that has passed its limit, maybe within a row. */
  public void restart(long newLimit) {
    limit = newLimit;
    computing = 0;
    writing = 0;
  }

  public long total() {
    return computing + writing;
  }

  /** Returns whether an expression has met a bound of {@link Steps}. */
  public boolean metBound() {
    return metBound;
  }

  /** Returns the part of the total that went to expressions. */
  public long computing() {
    return computing;
  }

  private List<Tree> compile(TreeId source, Layout layout, Map<TreeId, TreeDef.Derived> all) {
    List<Tree> children = new ArrayList<>();
    all.forEach((id, definition) -> {
      if (definition.source().equals(source)) {
        Rate rate = Rate.of(definition.expressions());
        children.add(
            switch (definition) {
              case TreeDef.Rows rows ->
                  rows(rate, rows.mapping(), compile(id, rows.mapping().to(), all));
              case TreeDef.Entries entries -> entries(rate, entries, layout);
              case TreeDef.Rule rule -> rule(rate, rule, layout);
            });
      }
    });
    return children;
  }

  private Tree rows(Rate rate, RowMapping mapping, List<Tree> children) {
    Translator translator = new Translator(mapping).counting(steps);

    Function<Bytes, @Nullable Bytes> translate = row -> translator.translate(row).row();
    return (key, before, after) -> {
      Bytes old = compute(rate, before, translate);
      Bytes next = compute(rate, after, translate);
      if (!Objects.equals(old, next)) {
        writing += ofWrite(old, next);
        children.forEach(child -> child.follow(key, old, next));
      }
    };
  }

  private Tree entries(Rate rate, TreeDef.Entries index, Layout layout) {
    var encoder = new EntryEncoder(layout, index.parts(), index.predicate()).counting(steps);

    return (key, before, after) -> {
      EntryEncoder.Entry old = compute(rate, before, row -> encoder.encode(key, row));
      EntryEncoder.Entry next = compute(rate, after, row -> encoder.encode(key, row));
      if (!Objects.equals(old, next)) {
        // A unique value is also looked up.
        writing += ofEntry(old) + (index.unique() ? 2 : 1) * ofEntry(next);
      }
    };
  }

  private Tree rule(Rate rate, TreeDef.Rule rule, Layout layout) {
    RuleTest test = new RuleTest(rule, layout).counting(steps);

    return (_, _, after) -> compute(rate, after, row -> test.misfit(Span.of(row)));
  }

  /** Returns what it takes to store one changed row. */
  public static long ofWrite(@Nullable Bytes before, @Nullable Bytes after) {
    long bytes = (before == null ? 0L : before.length()) + (after == null ? 0L : after.length());
    return PER_WRITE + PER_BYTE * bytes;
  }

  private static long ofEntry(EntryEncoder.@Nullable Entry entry) {
    return entry == null ? 0 : ofWrite(null, entry.bytes());
  }

  /** Returns null for a row that is absent or does not fit. */
  private <T> @Nullable T compute(
      Rate rate, @Nullable Bytes row, Function<Bytes, @Nullable T> function) {
    if (row == null) {
      return null;
    }
    if (total() > limit) {
      throw new PastTheLimit();
    }
    perStep = rate.perStep();
    try {
      return function.apply(row);
    } catch (SqlException _) {
      writing += 2 * PER_WRITE;
      return null;
    } finally {
      metBound |= steps.metBound();
      computing += rate.perRow() + rate.perStep() * steps.taken();
    }
  }

  private void check() {
    if (total() + perStep * steps.taken() > limit) {
      throw new PastTheLimit();
    }
  }
}
