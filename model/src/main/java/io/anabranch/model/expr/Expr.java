package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import org.jspecify.annotations.Nullable;

/** A typed expression whose columns are named by id. Equal expressions give equal values. */
public sealed interface Expr {
  Type type();

  /** A value in its stored encoding, or NULL. */
  record Constant(Type type, @Nullable Bytes value) implements Expr {}

  /** A column of the row at hand. */
  record ColumnRef(Type type, ColumnId column) implements Expr {}

  /** A value given with each execution, counted from 0. */
  record Parameter(Type type, int index) implements Expr {}

  /** A conversion. Only an explicit one may cut text short. */
  record Cast(Type type, Expr operand, boolean explicit) implements Expr {}
}
