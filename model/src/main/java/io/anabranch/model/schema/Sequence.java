package io.anabranch.model.schema;

import io.anabranch.base.WireTag;
import io.anabranch.model.type.Type;
import org.jspecify.annotations.Nullable;

/**
 * A sequence that CREATE SEQUENCE made. Its counter is named by its id, and defaults know it by its
 * name.
 *
 * @param floor the least value that it may still give, which RESTART WITH raises
 * @param owner the column with which it is dropped
 */
@WireTag(0x5e9ce1)
public record Sequence(
    long id,
    @Nullable String namespace,
    String name,
    Range range,
    long floor,
    @Nullable ColumnId owner)
    implements Definition {
  /** The values that it gives. They rise, and are never negative. */
  public record Range(Type type, long start, long increment, long minimum, long maximum) {}

  @Override
  public String kind() {
    return "sequence";
  }

  @Override
  public boolean isRelation() {
    return true;
  }

  @Override
  public Sequence withId(long newId) {
    return new Sequence(newId, namespace, name, range, floor, owner);
  }

  @Override
  public Sequence withName(String newName) {
    return new Sequence(id, namespace, newName, range, floor, owner);
  }

  public Sequence withValues(Range newRange, long newFloor) {
    return new Sequence(id, namespace, name, newRange, newFloor, owner);
  }

  public Sequence withOwner(@Nullable ColumnId column) {
    return new Sequence(id, namespace, name, range, floor, column);
  }

  /**
   * Returns the id of a sequence's second counter, which stands one above the highest value taken.
   * The first cannot tell that value, since it has added a step that may have changed since.
   */
  public static long idOfHighest(long sequence) {
    return sequence + (1L << 40);
  }

  /** Returns the largest value of an integer type. */
  public static long largest(Type type) {
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.size());
  }
}
