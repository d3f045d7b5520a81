package io.anabranch.sql.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The types of one statement's parameters: those that the client declared, and those inferred from
 * their first use.
 */
public final class Parameters {
  private final List<@Nullable Type> types;

  /** Takes an entry for each parameter of the statement, null where its type is to be inferred. */
  public Parameters(List<@Nullable Type> declared) {
    this.types = new ArrayList<>(declared);
  }

  public static Parameters none() {
    return new Parameters(List.of());
  }

  public static SqlException inconsistent(int index) {
    return new SqlException(
        SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1));
  }

  public static SqlException undetermined(int index) {
    return new SqlException(
        SqlState.INDETERMINATE_DATATYPE,
        "could not determine data type of parameter $" + (index + 1));
  }

  /** Returns every parameter's type, once the whole statement is bound. */
  public List<Type> types() {
    List<Type> known = new ArrayList<>();
    for (Type type : types) {
      if (type == null) {
        throw undetermined(known.size());
      }
      known.add(type);
    }
    return known;
  }

  /** Returns the type that a parameter has so far. */
  public Optional<Type> inferred(int index) {
    return Optional.ofNullable(types.get(index));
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
      note(expr);
    }
    return expr;
  }

  /**
   * A scope may number values of its own after the client's parameters, and those are left alone.
   */
  private void note(Expr expr) {
    if (expr instanceof Expr.Parameter(Type type, int index)
        && !type.equals(Type.UNKNOWN)
        && index < types.size()) {
      Type known = types.set(index, type);
      if (known != null && !known.equals(type)) {
        throw inconsistent(index);
      }
    }
    Exprs.children(expr).forEach(this::note);
  }
}
