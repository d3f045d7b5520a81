package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The types of one statement's parameters: those that the client declared, and those inferred from
 * their first use.
 */
public final class Parameters {
  /** What a statement does with a value. Each depends more on its type than the one before. */
  public enum Use {
    /** It is stored or returned. */
    PASSED_ON,
    TESTED_FOR_EQUALITY,
    ORDERED_OR_COMPUTED
  }

  private final List<@Nullable Type> types;
  private final List<Use> uses;

  /** Takes an entry for each parameter of the statement, null where its type is to be inferred. */
  public Parameters(List<@Nullable Type> declared) {
    this.types = new ArrayList<>(declared);
    this.uses = new ArrayList<>(Collections.nCopies(declared.size(), Use.PASSED_ON));
  }

  public static Parameters none() {
    return new Parameters(List.of());
  }

  public static SqlException inconsistent(int index) {
    return new SqlException(
        SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1));
  }

  /** Returns every parameter's type, once the whole statement is bound. */
  public List<Type> types() {
    List<Type> known = new ArrayList<>();
    for (Type type : types) {
      if (type == null) {
        throw new SqlException(
            SqlState.INDETERMINATE_DATATYPE,
            "could not determine data type of parameter $" + (known.size() + 1));
      }
      known.add(type);
    }
    return known;
  }

  /** Returns the last in order of each parameter's uses, once the whole statement is bound. */
  public List<Use> uses() {
    return List.copyOf(uses);
  }

  /** Returns a parameter, of the UNKNOWN type if it has none yet. */
  Expr reference(int index) {
    if (index >= types.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
    }
    return new Expr.Parameter(Objects.requireNonNullElse(types.get(index), Type.UNKNOWN), index);
  }

  /** Notes the types that an expression gave to its parameters, and returns it. */
  public Expr learn(Expr expr) {
    if (!types.isEmpty()) {
      note(expr, Use.PASSED_ON);
    }
    return expr;
  }

  /**
   * A scope may number values of its own after the client's parameters, and those are left alone.
   */
  private void note(Expr expr, Use use) {
    if (expr instanceof Expr.Parameter(Type type, int index)
        && !type.equals(Type.UNKNOWN)
        && index < types.size()) {
      Type known = types.set(index, type);
      if (known != null && !known.equals(type)) {
        throw inconsistent(index);
      }
      uses.set(index, Collections.max(List.of(use, uses.get(index))));
    }
    Use ofOperands = useOfOperands(expr, use);
    Exprs.children(expr).forEach(child -> note(child, ofOperands));
  }

  private static Use useOfOperands(Expr expr, Use ofResult) {
    return switch (expr) {
      case Expr.Cast _, Expr.Coalesce _, Expr.Case _ -> ofResult;
      case Expr.IsNull _ -> Use.PASSED_ON;
      case Expr.In _ -> Use.TESTED_FOR_EQUALITY;
      case Expr.Compare compare ->
          switch (compare.comparison()) {
            case EQUAL, NOT_EQUAL, DISTINCT -> Use.TESTED_FOR_EQUALITY;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> Use.ORDERED_OR_COMPUTED;
          };
      default -> Use.ORDERED_OR_COMPUTED;
    };
  }
}
