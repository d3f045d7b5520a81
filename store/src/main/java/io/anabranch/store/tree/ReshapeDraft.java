package io.anabranch.store.tree;

import io.anabranch.store.Forest;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A reshape, worked out ahead and off the loop, since that takes longer the more trees there are.
 * It holds for as long as the shape and the next slot do, and the spaces that it found empty are.
 * Only starting builds is left to its step, and only one step may use it.
 */
final class ReshapeDraft {
  private final Shape shape;
  private final Forest forest;
  private final List<TreeId> empty;
  private final long firstSlot;
  private final long nextSlot;
  private final Set<Space> foundEmpty;
  private final ShapeEditor editor;
  private final Writes.Encoded records;

  /** Throws if the reshape needs what only the loop knows, or does not fit the shape. */
  ReshapeDraft(
      View view,
      Writes ahead,
      Shape shape,
      long firstSlot,
      Forest forest,
      List<TreeId> empty,
      Staging staging) {
    this.shape = shape;
    this.forest = forest;
    this.empty = empty;
    this.firstSlot = firstSlot;
    var ground = new Ahead(view, ahead, firstSlot);
    editor =
        new ShapeEditor(
            ground,
            shape,
            _ -> {
              throw new Writes.NotAhead();
            });
    editor.reshape(forest, staging, empty);
    editor.suspend();
    nextSlot = ground.nextSlot;
    foundEmpty = ground.foundEmpty;
    records = ahead.encode();
  }

  /** Returns whether it is the reshape that a batch asks for, and is still right. */
  @SuppressWarnings("ReferenceEquality") // Every change makes another shape, and forests are large.
  boolean holds(StepWriter writer, Shape present, Forest wanted, List<TreeId> vouchedEmpty) {
    return present == shape
        && wanted == forest
        && vouchedEmpty.equals(empty)
        && writer.nextSlot() == firstSlot
        && editor.adopted().isEmpty()
        && foundEmpty.stream().allMatch(writer::isEmpty);
  }

  /** Adds its records to a batch that has written no tree, and gives the editor that goes on. */
  ShapeEditor addTo(StepWriter writer) {
    writer.writes().addFirst(records);
    writer.skipTo(nextSlot);
    editor.resume(writer);
    return editor;
  }

  private static final class Ahead implements ShapeEditor.Ground {
    private final View view;
    private final Writes writes;
    private final long firstSlot;
    private final Set<Space> foundEmpty = new HashSet<>();
    private long nextSlot;

    Ahead(View view, Writes writes, long firstSlot) {
      this.view = view;
      this.writes = writes;
      this.firstSlot = firstSlot;
      nextSlot = firstSlot;
    }

    @Override
    public Writes writes() {
      return writes;
    }

    @Override
    public Space newTreeSpace() {
      return new Space(Space.SHARED_FAMILY, nextSlot++);
    }

    @Override
    public Space newRecordSpace() {
      throw new Writes.NotAhead();
    }

    /** A space that has become empty since is found so by the step, or else by a build. */
    @Override
    public boolean isEmpty(Space space) {
      if (space.family() == Space.SHARED_FAMILY && space.slot() >= firstSlot) {
        return true;
      }
      boolean isEmpty = Tally.read(view, space).count() == 0;
      if (isEmpty) {
        foundEmpty.add(space);
      }
      return isEmpty;
    }

    @Override
    public Tally tally(Space space) {
      throw new Writes.NotAhead();
    }
  }
}
