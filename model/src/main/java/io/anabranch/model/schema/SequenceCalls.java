package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls of nextval in a column's default. Only a gateway can evaluate them. */
public final class SequenceCalls {
  private static final String FUNCTION = "nextval";

  private SequenceCalls() {}

  public static Expr of(Sequence sequence) {
    return new Expr.Call(
        Type.BIGINT,
        FUNCTION,
        List.of(
            Exprs.constant(Type.TEXT, Objects.requireNonNullElse(sequence.namespace(), "public")),
            Exprs.constant(Type.TEXT, sequence.name())));
  }

  public static boolean is(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(FUNCTION);
  }

  /** Returns the schema of a call's sequence, or null for public. */
  public static @Nullable String namespaceIn(Expr call) {
    return argument(call, 0).equals("public") ? null : argument(call, 0);
  }

  public static String nameIn(Expr call) {
    return argument(call, 1);
  }

  /** Returns the names of the sequences from which a column's default draws. */
  public static Stream<String> usedBy(Column column) {
    return Stream.ofNullable(column.defaultValue())
        .flatMap(Exprs::walk)
        .filter(SequenceCalls::is)
        .map(SequenceCalls::nameIn);
  }

  public static Expr replace(Expr value, UnaryOperator<Expr> call) {
    return Exprs.rewrite(value, node -> is(node) ? call.apply(node) : node);
  }

  private static String argument(Expr call, int index) {
    return (String)
        Objects.requireNonNull(Exprs.value((Expr.Constant) Exprs.children(call).get(index)));
  }
}
