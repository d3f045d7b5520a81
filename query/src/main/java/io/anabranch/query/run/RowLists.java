package io.anabranch.query.run;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Works on rows, whose values may be null. */
public final class RowLists {
  private RowLists() {}

  public static List<Object> concat(List<Object> first, List<Object> second) {
    List<Object> both = new ArrayList<>(first.size() + second.size());
    both.addAll(first);
    both.addAll(second);
    return both;
  }

  static List<Object> nulls(int count) {
    return Collections.nCopies(count, null);
  }

  static boolean hasNull(List<Object> row) {
    for (Object value : row) {
      if (value == null) {
        return true;
      }
    }
    return false;
  }

  public static List<Type> types(List<? extends Expr> values) {
    return values.stream().map(Expr::type).toList();
  }
}
