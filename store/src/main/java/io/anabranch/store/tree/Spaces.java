package io.anabranch.store.tree;

import io.anabranch.base.WireTag;
import io.anabranch.model.change.Translator;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Space;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Where one tree is stored.
 *
 * @param misfits a {@link Reason} for each source key that does not fit
 * @param claims for rows with new keys, an entry for each new key joined with a source key. Its
 *     value is empty for the row that shows, and otherwise the row that would show next.
 */
public record Spaces(Form form, Space entries, Space misfits, Space claims) {
  /** What the entries are. It outlasts a change of the tree's definition. */
  public enum Form {
    /** Rows under their source's keys. */
    @WireTag(0x6e7bc0)
    ROWS,
    /** Rows under new keys. */
    @WireTag(0x9aa99e)
    REKEYED_ROWS,
    /** Index entries, whose value is the length of the row's key at their end. */
    @WireTag(0xebb5b0)
    INDEX;

    public static Form of(TreeDef definition) {
      return switch (definition) {
        case TreeDef.Root _, TreeDef.Rule _ -> ROWS;
        case TreeDef.Rows rows -> Translator.keepsKey(rows.mapping()) ? ROWS : REKEYED_ROWS;
        case TreeDef.Entries _ -> INDEX;
      };
    }
  }

  public static Spaces allocate(TreeDef definition, Supplier<Space> spaces) {
    return new Spaces(Form.of(definition), spaces.get(), spaces.get(), spaces.get());
  }

  public List<Space> all() {
    return List.of(entries, misfits, claims);
  }

  public Spaces map(UnaryOperator<Space> move) {
    return new Spaces(form, move.apply(entries), move.apply(misfits), move.apply(claims));
  }
}
