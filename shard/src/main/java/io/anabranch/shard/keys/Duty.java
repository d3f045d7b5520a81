package io.anabranch.shard.keys;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one write leaves one foreign key to do. */
public sealed interface Duty {
  /** Returns the step that made the write. */
  int step();

  /** Returns the key as it was then. */
  Reference reference();

  /** Returns the primary key of the row that was written. */
  Bytes row();

  default ForeignKey key() {
    return reference().key();
  }

  /** Returns whether it only asks that no row be an orphan. Only such a duty can be deferred. */
  default boolean isCheck() {
    return !(this instanceof Vacated vacated) || vacated.action() == ForeignKey.Action.NO_ACTION;
  }

  default boolean restricts() {
    return this instanceof Vacated vacated && vacated.action() == ForeignKey.Action.RESTRICT;
  }

  /** Returns whether it writes rows. */
  default boolean acts() {
    return this instanceof Vacated vacated && vacated.action().writes();
  }

  /** The child that has this primary key by then must have a parent. */
  record Wanted(int step, Reference reference, Bytes row) implements Duty {}

  /**
   * A parent has given up a value, and its children are subject to an action.
   *
   * @param replacement what the parent now has in the referenced columns; empty if it was deleted
   */
  record Vacated(
      int step,
      Reference reference,
      Bytes row,
      Bytes value,
      ForeignKey.Action action,
      List<@Nullable Object> replacement)
      implements Duty {
    public boolean isDelete() {
      return replacement.isEmpty();
    }
  }
}
