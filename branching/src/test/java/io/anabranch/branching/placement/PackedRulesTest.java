package io.anabranch.branching.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Wire;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PackedRulesTest {
  private static final int LENGTH = 1 << 20;
  private static final int TOO_MANY = (int) (PackedRules.MOST_REPEATED_BYTES / LENGTH) + 2;
  private static final Expr DEFAULT = Exprs.constant(Type.TEXT, "x".repeat(LENGTH));

  private final ForestDraft draft = new ForestDraft(Forest.EMPTY, 1);
  private final TreeId rows = draft.root(new Layout(List.of(), List.of()));

  @Test
  void aRuleThatRepeatsTooMuchIsStoredWithOneCopyAndFoundAgain() {
    TreeId tree = draft.derive(rule(TOO_MANY, Exprs.TRUE));
    Forest stored = draft.forest(Set.of(tree), Map.of());
    assertThat(Wire.encode(Forest.class, stored).length()).isLessThan(2 * LENGTH);

    var next = new ForestDraft(Wire.shared(Forest.class, stored), draft.nextId());
    assertThat(next.derive(rule(TOO_MANY, Exprs.TRUE))).isEqualTo(tree);
    assertThat(next.derive(rule(TOO_MANY, Exprs.FALSE))).isNotEqualTo(tree);
  }

  @Test
  void aPackedRuleGivesTheSameAnswers() {
    for (Expr.Constant last :
        List.of(Exprs.TRUE, Exprs.FALSE, Exprs.constant(Type.BOOLEAN, null))) {
      Expr input = new Expr.Input(Type.BOOLEAN, 0);
      Expr update =
          new Expr.Updated("UPDATE", List.of("b"), List.of(last), Exprs.TRUE, input, List.of());
      TreeDef.Rule rule = rule(TOO_MANY, update);
      var packed = (TreeDef.Rule) PackedRules.pack(rule);

      assertThat(packed.condition() instanceof Expr.Updated).isTrue();
      assertThat(PackedRules.unpack(packed).equals(rule)).isTrue();
      assertThat(Evaluator.constant(packed.condition(), List.of(), Environment.DEFAULT))
          .isEqualTo(Exprs.value(last));
    }
  }

  @Test
  void aRuleThatFitsOrIsStoredAlreadyKeepsItsForm() {
    TreeId large = draft.derive(rule(TOO_MANY, Exprs.TRUE));
    var next =
        new ForestDraft(
            new Forest(draft.definitions(Set.of(rows, large)), Map.of()), draft.nextId());
    TreeId small = next.derive(rule(TOO_MANY - 1, Exprs.TRUE));

    Forest stored = next.forest(Set.of(large, small), Map.of());
    for (TreeId tree : List.of(large, small)) {
      assertThat(next.definition(tree).equals(Objects.requireNonNull(stored.trees().get(tree))))
          .isTrue();
    }
  }

  private TreeDef.Rule rule(int mentions, Expr last) {
    Expr mention = new Expr.Not(new Expr.IsNull(DEFAULT));
    List<Expr> conditions = new ArrayList<>(Collections.nCopies(mentions, mention));
    conditions.add(last);
    return new TreeDef.Rule(rows, null, new Expr.And(conditions));
  }
}
