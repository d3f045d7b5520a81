package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;

/** A check constraint. A row breaks it when the condition is false. */
public record Check(long id, String name, Expr condition) {}
