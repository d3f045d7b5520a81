package io.anabranch.query.run;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** An order of rows, by some of their columns. */
public record RowOrder(List<Key> keys) implements Comparator<List<Object>> {
  public static final RowOrder NONE = new RowOrder(List.of());

  /** One column to order by. */
  public record Key(int column, Type type, boolean descending, boolean nullsFirst) {}

  /** Returns an order under which rows are equal exactly when SQL counts them as not distinct. */
  public static RowOrder ofAll(List<Type> types) {
    return new RowOrder(
        IntStream.range(0, types.size())
            .mapToObj(i -> new Key(i, types.get(i), false, false))
            .toList());
  }

  @Override
  public int compare(List<Object> left, List<Object> right) {
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Object first = left.get(key.column());
      Object second = right.get(key.column());
      int order;
      if (first == null || second == null) {
        order =
            key.nullsFirst()
                ? Boolean.compare(first != null, second != null)
                : Boolean.compare(first == null, second == null);
      } else {
        order =
            key.descending()
                ? Values.compare(key.type(), second, first)
                : Values.compare(key.type(), first, second);
      }
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Returns it as an order of these values, one for each column. */
  public List<Index.Part> parts(List<Expr> values) {
    return keys.stream()
        .map(key -> new Index.Part(values.get(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }
}
