package io.anabranch.catalog.drive;

import com.google.common.collect.ImmutableSet;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;

/** Recognizes the changes whose shadows cost a write little, whoever wrote them. */
final class CheapChanges {
  private static final int MOST_NEW_INDEXES = 5;
  private static final int MOST_STEPS = 64;

  /** Of a constant, and of a type that pads its values. */
  private static final int MOST_BYTES = 256;

  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("+", "-", "*", "/", "%", "abs", "lower", "upper", "length");

  private CheapChanges() {}

  static boolean includes(SchemaChange change) {
    return change.tables().stream()
        .allMatch(table -> !(table instanceof TableChange.Altered altered) || isCheap(altered));
  }

  private static boolean isCheap(TableChange.Altered change) {
    List<Index> indexes = TableCost.of(change).indexes();
    List<Expr> computed = new ArrayList<>(change.rows().values());
    for (Index index : indexes) {
      index.parts().forEach(part -> computed.add(part.value()));
      if (index.predicate() != null) {
        computed.add(index.predicate());
      }
    }
    change.after().checks().stream()
        .filter(check -> !change.before().checks().contains(check))
        .forEach(check -> computed.add(check.condition()));
    List<Expr> steps =
        computed.stream()
            .flatMap(Exprs::walk)
            .filter(node -> !(node instanceof Expr.ColumnRef))
            .toList();
    return indexes.size() <= MOST_NEW_INDEXES
        && steps.size() + change.after().columns().size() - change.before().columns().size()
            <= MOST_STEPS
        && steps.stream().allMatch(CheapChanges::isCheap);
  }

  /**
   * A short constant can stand for a numeric of 100,000 digits, so their arithmetic is not cheap.
   */
  private static boolean isCheap(Expr step) {
    return switch (step) {
      case Expr.Call call ->
          FUNCTIONS.contains(call.function()) && call.type().kind() != Type.Kind.NUMERIC;
      case Expr.Constant constant when constant.value() != null ->
          constant.value().length() <= MOST_BYTES;
      default -> step.type().kind() != Type.Kind.CHAR || step.type().length() <= MOST_BYTES;
    };
  }
}
