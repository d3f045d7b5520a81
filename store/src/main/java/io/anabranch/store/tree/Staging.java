package io.anabranch.store.tree;

import io.anabranch.base.Wire;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** Imported trees that no reshape has named yet. Any thread. */
public final class Staging {
  private final AtomicReference<PMap<TreeId, Spaces>> trees;

  Staging(View view) {
    trees =
        new AtomicReference<>(
            HashTreePMap.from(Shape.readAll(view, Space.STAGED, TreeId::new, Spaces.class)));
  }

  public Map<TreeId, Spaces> trees() {
    return Objects.requireNonNull(trees.get());
  }

  /** Durably adds trees whose files and tallies are in place once these writes commit. Blocks. */
  public void add(Rocks rocks, Writes writes, Map<TreeId, Spaces> added) {
    added.forEach((id, spaces) ->
        writes.set(Space.STAGED, Keys.of(id.value()), Wire.encode(Spaces.class, spaces)));
    writes.commit();
    rocks.families().flush();
    trees.updateAndGet(present -> present.plusAll(added));
  }

  /** Removes a tree as part of a batch, and returns it if it was here. */
  @Nullable Spaces take(Writes writes, TreeId id) {
    Spaces spaces = trees().get(id);
    if (spaces != null) {
      writes.set(Space.STAGED, Keys.of(id.value()), null);
    }
    return spaces;
  }

  /** Ends a removal, once its batch has committed. */
  void forget(Set<TreeId> taken) {
    trees.updateAndGet(present -> present.minusAll(taken));
  }
}
