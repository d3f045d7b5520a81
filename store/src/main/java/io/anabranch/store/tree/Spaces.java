package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Space;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where one tree is stored.
 *
 * @param misfits a {@link Reason} for each source key that does not fit
 * @param claims for rows with new keys, an entry for each new key joined with a source key. Its
 *     value is empty for the row that shows, and otherwise the row that would show next.
 * @param slots where the columns are, or null if the rows are stored in the tree's layout
 * @param unpurgedFrom the key from which on rows may hold dropped values, or null if none does
 * @param changed null unless the tree is absent. It then lists the keys that were written, and the
 *     entries are only theirs.
 */
public record Spaces(
    Form form,
    Space entries,
    Space misfits,
    Space claims,
    @Nullable Slots slots,
    @Nullable Bytes unpurgedFrom,
    @Nullable Space changed) {
  public Spaces(
      Form form,
      Space entries,
      Space misfits,
      Space claims,
      @Nullable Slots slots,
      @Nullable Bytes unpurgedFrom) {
    this(form, entries, misfits, claims, slots, unpurgedFrom, null);
  }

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
    return new Spaces(Form.of(definition), spaces.get(), spaces.get(), spaces.get(), null, null);
  }

  public List<Space> all() {
    return changed == null
        ? List.of(entries, misfits, claims)
        : List.of(entries, misfits, claims, changed);
  }

  public Spaces absent(Space changedKeys) {
    return new Spaces(form, entries, misfits, claims, slots, unpurgedFrom, changedKeys);
  }

  Spaces arrivedIn(Space whole) {
    return new Spaces(form, whole, misfits, claims, slots, unpurgedFrom);
  }

  public Spaces map(UnaryOperator<Space> move) {
    return new Spaces(
        form,
        move.apply(entries),
        move.apply(misfits),
        move.apply(claims),
        slots,
        unpurgedFrom,
        changed == null ? null : move.apply(changed));
  }

  /** Returns the same stored rows, which had one layout, under another. */
  Spaces under(Layout old, Layout layout, Map<ColumnId, Expr.Constant> added) {
    Slots present = slots == null ? Slots.of(old) : slots;
    Slots next = present.under(layout, added);
    return new Spaces(
        form,
        entries,
        misfits,
        claims,
        next.equals(Slots.of(layout)) ? null : next,
        next.dropped() > present.dropped() ? Bytes.EMPTY : unpurgedFrom,
        changed);
  }

  /** Records that no row before a key, or for null no row at all, holds a dropped value. */
  Spaces purgedTo(@Nullable Bytes key) {
    return new Spaces(form, entries, misfits, claims, slots, key);
  }

  /** Returns whether the row with a key may hold dropped values. */
  boolean isUnpurged(Bytes key) {
    return unpurgedFrom != null && key.compareTo(unpurgedFrom) >= 0;
  }
}
