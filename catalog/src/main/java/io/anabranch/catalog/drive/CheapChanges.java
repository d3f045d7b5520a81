package io.anabranch.catalog.drive;

import com.google.common.collect.ImmutableSet;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** Recognizes the changes whose shadows cost a write little, whoever wrote them. */
final class CheapChanges {
  private static final int MOST_NEW_INDEXES = 5;
  private static final int MOST_STEPS = 128;

  /** Of a constant, and of a type that pads its values. */
  private static final int MOST_CHARACTERS = 256;

  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("+", "-", "*", "/", "%", "abs", "lower", "upper", "length");

  private CheapChanges() {}

  static boolean includes(SchemaChange change) {
    return change.tables().stream()
        .allMatch(table -> !(table instanceof TableChange.Altered altered) || isCheap(altered));
  }

  private static boolean isCheap(TableChange.Altered change) {
    List<Index> indexes = TableCost.of(change).indexes();
    List<Expr> computed = new ArrayList<>();
    change
        .rows()
        .valuesById()
        .forEach((id, value) -> {
          if (!(value instanceof Expr.ColumnRef old && old.column().equals(id))) {
            computed.add(value);
          }
        });
    for (Index index : indexes) {
      index.parts().forEach(part -> computed.add(part.value()));
      if (index.predicate() != null) {
        computed.add(index.predicate());
      }
    }
    change.after().checks().stream()
        .filter(check -> !change.before().checks().contains(check))
        .forEach(check -> computed.add(check.condition()));
    List<Expr> steps = computed.stream().flatMap(Exprs::walk).limit(MOST_STEPS + 1).toList();
    return indexes.size() <= MOST_NEW_INDEXES
        && steps.size() <= MOST_STEPS
        && steps.stream().allMatch(CheapChanges::isCheap);
  }

  private static boolean isCheap(Expr step) {
    return switch (step) {
      case Expr.Call call ->
          FUNCTIONS.contains(call.function()) && call.type().kind() != Type.Kind.NUMERIC;
      case Expr.Constant constant -> isShort(constant);
      case Expr.Cast cast -> !pads(cast.type().scalar()) && !readsOwnNumbers(cast);
      default -> true;
    };
  }

  private static boolean isShort(Expr.Constant constant) {
    Object value = Exprs.value(constant);
    return value == null
        || TextFormat.format(constant.type(), value, ZoneOffset.UTC).length() <= MOST_CHARACTERS;
  }

  private static boolean pads(Type type) {
    return type.kind() != Type.Kind.VARCHAR && type.length() > MOST_CHARACTERS;
  }

  /** A short text can stand for a number of 100,000 digits, so only a column's may be read. */
  private static boolean readsOwnNumbers(Expr.Cast cast) {
    Type.Kind target = cast.type().scalar().kind();
    return (target == Type.Kind.NUMERIC || target == Type.Kind.JSONB)
        && cast.operand().type().size() < 0
        && !(cast.operand() instanceof Expr.ColumnRef);
  }
}
