package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One layout, and definitions over it that between them give every kind of misfit. */
final class Tables {
  static final Expr A = column(1, Type.INTEGER);
  static final Expr B = column(2, Type.INTEGER);
  static final Expr C = column(3, Type.INTEGER);
  static final Expr D = column(4, Type.TEXT);
  static final Layout LAYOUT =
      new Layout(
          Stream.of(A, B, C, D)
              .map(e -> new Layout.Field(((Expr.ColumnRef) e).column(), e.type()))
              .toList(),
          List.of(new ColumnId(1), new ColumnId(2)));
  static final RowCodec CODEC = new RowCodec(LAYOUT);
  static final TreeDef ROOT = new TreeDef.Root(LAYOUT);

  private Tables() {}

  private static Expr column(long id, Type type) {
    return new Expr.ColumnRef(type, new ColumnId(id));
  }

  static Expr number(long value) {
    return Exprs.constant(Type.INTEGER, value);
  }

  static Expr apply(Expr left, String operator, Expr right) {
    return Typing.operator(operator, List.of(left, right));
  }

  /** Returns an expression that fails where c has the given value. */
  static Expr failsAt(long value) {
    return apply(number(1000), "/", apply(C, "-", number(value)));
  }

  static Bytes row(long a, long b, Long c, String d) {
    return CODEC.encode(Arrays.asList(a, b, c, d));
  }

  static TreeDef.Rows rows(TreeId source, FreezeId at, Expr... values) {
    return new TreeDef.Rows(source, at, new RowMapping(LAYOUT, LAYOUT, List.of(values)));
  }

  static TreeDef.Entries index(
      TreeId source, FreezeId at, Expr predicate, boolean unique, Expr... parts) {
    return new TreeDef.Entries(
        source,
        at,
        Stream.of(parts).map(part -> new Index.Part(part, part.equals(D), false)).toList(),
        predicate,
        unique);
  }

  static TreeDef.Rows randomRows(RandomGenerator random, TreeId source, FreezeId at) {
    return switch (random.nextInt(5)) {
      case 0 -> rows(source, at, A, B, apply(C, "+", number(1)), D);
      case 1 -> rows(source, at, A, B, failsAt(7), D);
      case 2 -> rows(source, at, A, B, C, Exprs.constant(Type.TEXT, "same"));
      case 3 -> rows(source, at, A, apply(B, "%", number(40)), failsAt(5), D);
      default -> rows(source, at, B, A, C, D);
    };
  }

  static TreeDef.Derived randomLeaf(RandomGenerator random, TreeId source, FreezeId at) {
    return switch (random.nextInt(7)) {
      case 0 -> index(source, at, null, false, A, C);
      case 1 -> index(source, at, null, true, A, C);
      case 2 -> index(source, at, null, true, C);
      case 3 -> index(source, at, null, false, D, B);
      case 4 -> index(source, at, apply(B, ">", number(30)), true, failsAt(3), A);
      case 5 -> new TreeDef.Rule(source, at, apply(C, "<>", number(9)));
      default -> new TreeDef.Rule(source, at, apply(failsAt(2), ">", number(0)));
    };
  }
}
