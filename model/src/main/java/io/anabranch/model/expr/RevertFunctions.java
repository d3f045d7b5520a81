package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;

import java.util.Objects;

/** What the plan of a revert needs, and SQL lacks. */
final class RevertFunctions {
  private RevertFunctions() {}

  static void defineIn(Library library) {
    library
        .define("anabranch_identical", BOOLEAN, ANY, ANY)
        .calledOnNull()
        .as(a ->
            Objects.equals(
                Exprs.constant(a.type(0), a.nullable(0)).value(),
                Exprs.constant(a.type(1), a.nullable(1)).value()));
  }
}
