package io.anabranch.store.tree;

import com.google.common.collect.Comparators;
import io.anabranch.base.Bytes;
import io.anabranch.store.RootWriter;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that some changes of rows write, worked out ahead and off the loop. It reads nothing, so it
 * holds for as long as the shape does, the spaces that it took to be empty are, and no row has one
 * of its new unique values.
 */
public final class Draft {
  private final Shape shape;
  private final Set<Space> presumedEmpty;
  private final Map<Space, List<Bytes>> presumedFree;
  private final Map<Space, Tally> added;
  private final Writes.Encoded writes;

  private Draft(Shape shape, BlindWriter writer) {
    this.shape = shape;
    presumedEmpty = writer.presumedEmpty;
    presumedFree = writer.presumedFree;
    for (List<Bytes> values : presumedFree.values()) {
      Collections.sort(values);
      if (!Comparators.isInStrictOrder(values, Comparator.naturalOrder())) {
        throw new Writes.NotAhead();
      }
    }
    added = writer.changedTallies();
    writes = writer.writes().encode();
  }

  /** Returns null if the changes need a read, or more heap. A view must be open meanwhile. */
  static @Nullable Draft of(
      Rocks rocks, Shape shape, long heapBytes, Consumer<RootWriter> changes) {
    var writer = new BlindWriter(rocks, heapBytes);
    var followers = new Followers(shape);
    writer.useShape(shape);
    try {
      changes.accept((root, key, before, after) ->
          writer.changeRow(shape.root(root), key, before, after, followers.of(root)));
      return new Draft(shape, writer);
    } catch (Writes.NotAhead _) {
      return null;
    } finally {
      followers.release();
    }
  }

  /** Adds it to a batch that has written no tree, or returns false if it no longer holds. */
  @SuppressWarnings("ReferenceEquality") // Every change makes another shape.
  boolean addTo(Writer writer, Shape present) {
    if (present != shape
        || !presumedEmpty.stream().allMatch(writer::isEmpty)
        || !presumedFree.entrySet().stream()
            .allMatch(free -> writer.writes().storesNone(free.getKey(), free.getValue()))) {
      return false;
    }
    writer.writes().addFirst(writes);
    added.forEach((space, tally) -> writer.setTally(space, writer.tally(space).plus(tally)));
    return true;
  }

  /** Its tallies start from zero, and so say what was added. */
  private static final class BlindWriter extends Writer {
    private final Set<Space> presumedEmpty = new HashSet<>();
    private final Map<Space, List<Bytes>> presumedFree = new HashMap<>();

    BlindWriter(Rocks rocks, long heapBytes) {
      super(Writes.ahead(rocks), heapBytes);
    }

    @Override
    public boolean isEmpty(Space space) {
      presumedEmpty.add(space);
      return super.isEmpty(space);
    }

    @Override
    Writes.@Nullable Entry rival(Space space, Bytes prefix) {
      presumedFree.computeIfAbsent(space, _ -> new ArrayList<>()).add(prefix);
      return null;
    }

    @Override
    Tally committedTally(Space space) {
      return Tally.ZERO;
    }

    @Override
    void spill() {
      throw new Writes.NotAhead();
    }
  }
}
