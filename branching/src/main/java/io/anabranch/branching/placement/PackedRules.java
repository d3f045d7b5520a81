package io.anabranch.branching.placement;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.store.TreeDef;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The form in which a store keeps a rule that repeats a long constant more often than this process
 * could encode. The catalog admits no such rule, but a log of 0.4.0 may hold one.
 *
 * <p>The constants become the inputs of an {@link Expr.Updated} without a statement, which every
 * release computes alike. Planning sees only the unpacked rule, so replicas choose the same trees
 * whichever form they keep.
 */
public final class PackedRules {
  /** 0.4.0 holds a rule's bytes twice at once, so a node that packs one could not go back to it. */
  static final long MOST_REPEATED_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private static final int LEAST_CONSTANT_BYTES = 128;

  private PackedRules() {}

  static TreeDef pack(TreeDef definition) {
    if (!(definition instanceof TreeDef.Rule rule)) {
      return definition;
    }
    var inputs = new Inputs();
    Expr value = mapLeaves(rule.condition(), inputs::replace);
    return inputs.repeatedBytes <= MOST_REPEATED_BYTES
        ? rule
        : new TreeDef.Rule(
            rule.source(),
            rule.at(),
            new Expr.Updated("", List.of(), inputs.constants, Exprs.TRUE, value, List.of()));
  }

  /** Returns a store's definition as it was planned. All mentions of a constant share its bytes. */
  public static TreeDef unpack(TreeDef stored) {
    if (!(stored instanceof TreeDef.Rule rule
        && rule.condition() instanceof Expr.Updated packed
        && packed.statement().isEmpty())) {
      return stored;
    }
    return new TreeDef.Rule(
        rule.source(),
        rule.at(),
        mapLeaves(
            packed.value(),
            leaf -> leaf instanceof Expr.Input input ? packed.inputs().get(input.index()) : leaf));
  }

  /** Leaves out a migration's update, which has inputs of its own. */
  private static Expr mapLeaves(Expr expr, UnaryOperator<Expr> map) {
    return switch (expr) {
      case Expr.Updated _ -> expr;
      case Expr.Constant _, Expr.Input _ -> map.apply(expr);
      default -> Exprs.mapChildren(expr, child -> mapLeaves(child, map));
    };
  }

  /** Substitution puts one object in the place of each mention, so identity finds them. */
  private static final class Inputs {
    private final List<Expr> constants = new ArrayList<>();
    private final IdentityHashMap<Expr, Expr> inputs = new IdentityHashMap<>();
    private long repeatedBytes;

    Expr replace(Expr leaf) {
      if (!(leaf instanceof Expr.Constant constant)
          || constant.value() == null
          || constant.value().length() < LEAST_CONSTANT_BYTES) {
        return leaf;
      }
      Expr input = inputs.get(leaf);
      if (input == null) {
        input = new Expr.Input(leaf.type(), constants.size());
        inputs.put(leaf, input);
        constants.add(leaf);
      } else {
        repeatedBytes += constant.value().length();
      }
      return input;
    }
  }
}
