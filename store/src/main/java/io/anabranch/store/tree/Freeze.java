package io.anabranch.store.tree;

import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The trees that one freeze holds. It keeps their spaces alive, whatever becomes of the trees. */
public record Freeze(Map<TreeId, Held> trees) {
  /** One tree as it was. */
  public record Held(
      Spaces.Form form,
      @Nullable Layout layout,
      Frozen entries,
      Frozen misfits,
      Frozen claims,
      @Nullable Slots slots) {
    Held withEntries(Frozen next) {
      return new Held(form, layout, next, misfits, claims, slots);
    }

    List<Frozen> all() {
      return List.of(entries, misfits, claims);
    }
  }
}
