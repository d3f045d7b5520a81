package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Identifiers;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A check constraint. A row breaks it when the condition is false.
 *
 * @param notValid true if only the rows written since it was added must meet it; otherwise null
 * @param origin set if it enforces the domain of a column. It is then no constraint of the table
 */
public record Check(
    long id, String name, Expr condition, @Nullable Boolean notValid, @Nullable Origin origin) {
  /** A constraint of a domain. */
  public record Origin(String domain, String constraint) {}

  public Check(long id, String name, Expr condition) {
    this(id, name, condition, null, null);
  }

  /** Returns whether every row meets it. */
  public boolean isValid() {
    return notValid == null;
  }

  public Check withValidity(boolean valid) {
    return new Check(id, name, condition, valid ? null : true, origin);
  }

  public Check withName(String newName) {
    return new Check(id, newName, condition, notValid, origin);
  }

  /** Returns the check with its condition replaced. */
  public Check map(UnaryOperator<Expr> change) {
    return new Check(id, name, change.apply(condition), notValid, origin);
  }

  public boolean isOfTable() {
    return origin == null;
  }

  /** Returns the message for a row that breaks it. */
  public String violation(String table) {
    return origin == null
        ? "new row for relation \"%s\" violates check constraint \"%s\"".formatted(table, name)
        : "value for domain %s violates check constraint \"%s\""
            .formatted(Identifiers.quote(origin.domain()), origin.constraint());
  }
}
