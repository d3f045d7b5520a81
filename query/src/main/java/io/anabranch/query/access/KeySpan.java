package io.anabranch.query.access;

import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a key's space that a condition confines its rows to.
 *
 * @param prefix for each leading key part, the values that it may equal; none means IS NULL
 * @param lower a bound on the part after the prefix, as is {@code upper}
 * @param shardKeys the values that the shard key may equal, or null for any
 * @param shardPart the shard key's place in the prefix, or -1
 */
public record KeySpan(
    List<List<Formula>> prefix,
    @Nullable Edge lower,
    @Nullable Edge upper,
    @Nullable List<Formula> shardKeys,
    int shardPart) {
  /** One end of a range. */
  public record Edge(Formula value, boolean inclusive) {}

  /** Returns whether it is less than the whole key space. */
  public boolean isBounded() {
    return !prefix.isEmpty() || lower != null || upper != null;
  }

  /** Returns how many values it stands for: its prefixes, or its shard keys if those are more. */
  public long size() {
    long combinations = 1;
    for (List<Formula> choices : prefix) {
      combinations *= Math.max(1, choices.size());
    }
    return Math.max(combinations, shardKeys == null ? 0 : shardKeys.size());
  }

  /** Returns every combination of prefix values. A comparison with NULL matches nothing. */
  public List<List<Object>> prefixes(Execution execution) {
    List<List<Object>> combinations = List.of(List.of());
    for (List<Formula> choices : prefix) {
      List<List<Object>> longer = new ArrayList<>();
      for (Object value :
          choices.isEmpty() ? Collections.singletonList(null) : values(choices, execution)) {
        for (List<Object> start : combinations) {
          List<Object> combination = new ArrayList<>(prefix.size());
          combination.addAll(start);
          combination.add(value);
          longer.add(combination);
        }
      }
      combinations = longer;
    }
    return combinations;
  }

  /** Returns the range under one prefix, or null if nothing can be in it. */
  public @Nullable KeyRange range(KeyCodec codec, List<Object> values, Execution execution) {
    if (lower == null && upper == null) {
      return codec.prefix(values);
    }
    KeyCodec.Bound from = bound(lower, execution);
    KeyCodec.Bound to = bound(upper, execution);
    if ((lower != null && from == null) || (upper != null && to == null)) {
      return null;
    }
    KeyRange range = codec.range(values, from, to);
    return range.to() == null || range.from().compareTo(range.to()) < 0 ? range : null;
  }

  public static List<Object> values(List<Formula> formulas, Execution execution) {
    List<Object> values = new ArrayList<>(formulas.size());
    for (Formula formula : formulas) {
      Object value = formula.evaluate(execution);
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  private static KeyCodec.@Nullable Bound bound(@Nullable Edge edge, Execution execution) {
    Object value = edge == null ? null : edge.value().evaluate(execution);
    return edge == null || value == null ? null : new KeyCodec.Bound(value, edge.inclusive());
  }
}
