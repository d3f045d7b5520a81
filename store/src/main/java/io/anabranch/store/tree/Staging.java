package io.anabranch.store.tree;

import io.anabranch.base.Wire;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Imported trees that no reshape has named yet. Any thread. */
public final class Staging {
  private final Map<TreeId, Spaces> trees = new ConcurrentHashMap<>();

  Staging(View view) {
    trees.putAll(Shape.readAll(view, Space.STAGED, TreeId::new, Spaces.class));
  }

  public Map<TreeId, Spaces> trees() {
    return Map.copyOf(trees);
  }

  /** Durably adds trees whose files and tallies are in place once these writes commit. Blocks. */
  public void add(Rocks rocks, Writes writes, Map<TreeId, Spaces> added) {
    added.forEach((id, spaces) ->
        writes.set(Space.STAGED, Keys.of(id.value()), Wire.encode(Spaces.class, spaces)));
    writes.commit();
    rocks.families().flush();
    trees.putAll(added);
  }

  /** Removes a tree as part of a batch, and returns it if it was here. */
  @Nullable Spaces take(Writes writes, TreeId id) {
    Spaces spaces = trees.get(id);
    if (spaces != null) {
      writes.set(Space.STAGED, Keys.of(id.value()), null);
    }
    return spaces;
  }

  /** Ends a removal, once its batch has committed. */
  void forget(Set<TreeId> taken) {
    taken.forEach(trees::remove);
  }
}
