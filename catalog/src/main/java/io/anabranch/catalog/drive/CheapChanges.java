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
import java.util.stream.Stream;

/** Recognizes the changes whose shadows cost a write little, whoever wrote them. */
final class CheapChanges {
  private static final int MOST_NEW_INDEXES = 5;
  private static final int MOST_STEPS = 128;

  /** Of the steps that read or make a whole value of any length. */
  private static final int MOST_LONG_STEPS = 16;

  /** Of a constant, and of a type that pads its values. */
  private static final int MOST_CHARACTERS = 256;

  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("+", "-", "*", "/", "%", "abs", "lower", "upper", "length");

  /** What a way back may call besides. The work of each is about the size of its operands. */
  private static final ImmutableSet<String> FUNCTIONS_OF_REVERTS =
      ImmutableSet.of(
          "anabranch_identical",
          "anabranch_fingerprint",
          "anabranch_require",
          "||",
          "btrim",
          "ltrim",
          "rtrim",
          "md5",
          "->",
          "->>");

  private CheapChanges() {}

  /**
   * Returns the part of a revert whose shadows production may keep current. No write is charged for
   * those before it is logged, and no write is refused for them.
   */
  static SchemaChange ofRevert(SchemaChange revert) {
    return revert.withTables(
        revert.tables().stream()
            .filter(table ->
                !(table instanceof TableChange.Altered back)
                    || Stream.concat(steps(back), requiredOf(back, revert))
                        .allMatch(CheapChanges::isCheapToKeep))
            .toList());
  }

  private static Stream<Expr> requiredOf(TableChange.Altered table, SchemaChange revert) {
    return Stream.ofNullable(revert.reversal())
        .flatMap(reversal -> reversal.requirementsOf(table.id()).stream())
        .flatMap(required -> Exprs.walk(required.condition()));
  }

  static boolean includes(SchemaChange change) {
    return change.tables().stream()
        .allMatch(table -> !(table instanceof TableChange.Altered altered) || isCheap(altered));
  }

  private static boolean isCheap(TableChange.Altered change) {
    List<Expr> steps = steps(change).limit(MOST_STEPS + 1).toList();
    return TableCost.of(change).indexes().size() <= MOST_NEW_INDEXES
        && steps.size() <= MOST_STEPS
        && steps.stream().filter(CheapChanges::isLong).count() <= MOST_LONG_STEPS
        && steps.stream().allMatch(CheapChanges::isCheap);
  }

  private static Stream<Expr> steps(TableChange.Altered change) {
    List<Expr> computed = new ArrayList<>();
    change
        .rows()
        .valuesById()
        .forEach((id, value) -> {
          if (!(value instanceof Expr.ColumnRef old && old.column().equals(id))) {
            computed.add(value);
          }
        });
    for (Index index : TableCost.of(change).indexes()) {
      index.parts().forEach(part -> computed.add(part.value()));
      if (index.predicate() != null) {
        computed.add(index.predicate());
      }
    }
    change.after().checks().stream()
        .filter(check -> !change.before().checks().contains(check))
        .forEach(check -> computed.add(check.condition()));
    return computed.stream().flatMap(Exprs::walk);
  }

  private static boolean isLong(Expr step) {
    return (step instanceof Expr.Call || step instanceof Expr.Cast)
        && Exprs.storedColumn(step).isEmpty()
        && (step.type().size() < 0
            || Exprs.children(step).stream()
                .anyMatch(
                    operand -> !(operand instanceof Expr.Constant) && operand.type().size() < 0));
  }

  private static boolean isCheapToKeep(Expr step) {
    return switch (step) {
      case Expr.Call call ->
          !isLong(call)
              || FUNCTIONS.contains(call.function())
              || FUNCTIONS_OF_REVERTS.contains(call.function());
      case Expr.Cast _, Expr.ExactCast _ ->
          !pads(step.type())
              && !(holdsNumbers(step.type())
                  && isWritten(Exprs.children(step).getFirst().type().scalar()));
      default -> true;
    };
  }

  private static boolean isWritten(Type type) {
    return type.isText() || type.kind() == Type.Kind.JSON;
  }

  private static boolean isCheap(Expr step) {
    return switch (step) {
      case Expr.Call call ->
          FUNCTIONS.contains(call.function()) && call.type().kind() != Type.Kind.NUMERIC;
      case Expr.Constant constant -> isShort(constant);
      case Expr.Cast cast -> !pads(cast.type()) && !readsOwnNumbers(cast);
      default -> true;
    };
  }

  private static boolean isShort(Expr.Constant constant) {
    Object value = Exprs.value(constant);
    return value == null
        || TextFormat.format(constant.type(), value, ZoneOffset.UTC).length() <= MOST_CHARACTERS;
  }

  /** An array has any number of elements to pad. */
  private static boolean pads(Type type) {
    Type scalar = type.scalar();
    return (scalar.kind() == Type.Kind.CHAR || scalar.kind() == Type.Kind.NUMERIC)
        && scalar.length() > (type.isArray() ? 0 : MOST_CHARACTERS);
  }

  /** A short text can stand for a number of 100,000 digits, so only a column's may be read. */
  private static boolean readsOwnNumbers(Expr.Cast cast) {
    return holdsNumbers(cast.type())
        && cast.operand().type().size() < 0
        && !(cast.operand() instanceof Expr.ColumnRef);
  }

  private static boolean holdsNumbers(Type type) {
    return type.scalar().kind() == Type.Kind.NUMERIC || type.scalar().kind() == Type.Kind.JSONB;
  }
}
