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
import io.anabranch.store.tree.Foresight;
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
  private static final long WORTH_KEEPING = 10_000;

  private static final class PastTheLimit extends RuntimeException {
    PastTheLimit() {
      super(null, null, false, false);
    }
  }

  private record Work(Foresight.Subject subject, long perRow, long perStep) {
    static Work of(TreeDef.Derived tree, Layout source) {
      List<Expr> expressions = tree.expressions();
      return new Work(
          new Foresight.Subject(tree, source),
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
  private @Nullable Foresight foresight;

  /** Counts for those of the trees that follow the source, directly or through each other. */
  public TreeCost(TreeId source, Layout layout, Map<TreeId, TreeDef.Derived> trees, long limit) {
    this.limit = limit;
    this.trees = compile(source, layout, trees);
  }

  /** Keeps the costly results from now on, for the trees themselves. */
  public void keepIn(@Nullable Foresight results) {
    foresight = results;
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
        Work work = Work.of(definition, layout);
        children.add(
            switch (definition) {
              case TreeDef.Rows rows ->
                  rows(work, rows.mapping(), compile(id, rows.mapping().to(), all));
              case TreeDef.Entries entries -> entries(work, entries, layout);
              case TreeDef.Rule rule -> rule(work, rule, layout);
            });
      }
    });
    return children;
  }

  private Tree rows(Work work, RowMapping mapping, List<Tree> children) {
    Translator translator = new Translator(mapping).counting(steps);

    return (key, before, after) -> {
      Translator.Translated old = compute(work, key, before, translator::translate);
      Translator.Translated next = compute(work, key, after, translator::translate);
      if (Objects.equals(old, next)) {
        return;
      }
      Bytes oldRow = old == null ? null : old.row();
      Bytes nextRow = next == null ? null : next.row();
      writing += ofWrite(oldRow, nextRow);
      Bytes oldKey = Objects.requireNonNullElse(old, next).key();
      Bytes nextKey = Objects.requireNonNullElse(next, old).key();
      for (Tree child : children) {
        if (oldKey.equals(nextKey)) {
          child.follow(nextKey, oldRow, nextRow);
        } else {
          child.follow(oldKey, oldRow, null);
          child.follow(nextKey, null, nextRow);
        }
      }
    };
  }

  private Tree entries(Work work, TreeDef.Entries index, Layout layout) {
    var encoder = new EntryEncoder(layout, index.parts(), index.predicate()).counting(steps);

    return (key, before, after) -> {
      EntryEncoder.Entry old = compute(work, key, before, row -> encoder.encode(key, row));
      EntryEncoder.Entry next = compute(work, key, after, row -> encoder.encode(key, row));
      if (!Objects.equals(old, next)) {
        // A unique value is also looked up.
        writing += ofEntry(old) + (index.unique() ? 2 : 1) * ofEntry(next);
      }
    };
  }

  private Tree rule(Work work, TreeDef.Rule rule, Layout layout) {
    RuleTest test = new RuleTest(rule, layout).counting(steps);

    return (key, _, after) -> compute(work, key, after, row -> test.misfit(Span.of(row)));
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
      Work work, Bytes key, @Nullable Bytes row, Function<Bytes, @Nullable T> function) {
    if (row == null) {
      return null;
    }
    if (total() > limit) {
      throw new PastTheLimit();
    }
    perStep = work.perStep();
    T result = null;
    SqlException failure = null;
    try {
      result = function.apply(row);
    } catch (SqlException e) {
      writing += 2 * PER_WRITE;
      failure = e;
    } finally {
      metBound |= steps.metBound();
      computing += work.perRow() + work.perStep() * steps.taken();
    }
    // A limit of the count's own must not pass for the row's fault.
    boolean exact = total() <= limit && !steps.metBound();
    if (foresight != null && exact && work.perStep() * steps.taken() >= WORTH_KEEPING) {
      if (failure == null) {
        foresight.keep(work.subject(), key, row, result);
      } else {
        foresight.keepFailure(work.subject(), key, row, failure);
      }
    }
    return result;
  }

  private void check() {
    if (total() + perStep * steps.taken() > limit) {
      throw new PastTheLimit();
    }
  }
}
