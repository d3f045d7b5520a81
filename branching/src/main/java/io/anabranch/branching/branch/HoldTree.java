package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tree of hidden keys, with their {@link HoldNote}s. If the keys move while the branch stands
 * still, a row may have one new key among the frozen rows and another in production. The tree then
 * has both, and each counts only for its side, so that nothing need move when the branch goes on.
 *
 * @param freeze the one in which the branch stands still, if it does
 */
public record HoldTree(TreeId id, @Nullable FreezeId freeze, Side side) {
  /** Which rows a key is written for. Those of both sides are read as the branch stands. */
  public enum Side {
    BOTH,
    FROZEN,
    FED
  }

  /** Reads the keys that count. It lasts as long as the reader that it was opened on. */
  public final class Reader {
    private final TreeReader tree;

    private Reader(TreeReader tree) {
      this.tree = tree;
    }

    /** Returns false only if no key counts. */
    public boolean mayHold() {
      return tree.count() > 0;
    }

    public @Nullable Bytes get(Bytes key) {
      return seen(tree.get(key));
    }

    RowCursor scan(KeyRange range, boolean reverse) {
      return new MappedCursor(tree.scan(range, reverse), entry -> seen(entry.value()));
    }
  }

  HoldTree(TreeId id, @Nullable FreezeId freeze) {
    this(id, freeze, Side.BOTH);
  }

  public Reader open(StoreReader store) {
    return new Reader(store.tree(id, null));
  }

  @Nullable Bytes get(Batch batch, Bytes key) {
    return seen(batch.get(id, key));
  }

  /** Returns the note of a stored one that counts, if any does. */
  @Nullable Bytes seen(@Nullable Bytes stored) {
    return HoldNote.seenIn(side == Side.FED ? null : freeze, stored);
  }

  /** Adds a key, or gives it a note that says more. */
  void hide(Batch batch, Bytes key, Bytes note) {
    Bytes stored = batch.get(id, key);
    Bytes frozen = HoldNote.seenIn(freeze, stored);
    Bytes fed = HoldNote.seenIn(null, stored);
    frozen = side == Side.FED ? frozen : better(frozen, note);
    fed = side == Side.FROZEN ? fed : better(fed, note);
    Bytes next =
        Objects.equals(frozen, fed)
            ? frozen
            : HoldNote.split(Objects.requireNonNull(freeze), frozen, fed);
    if (!Objects.equals(next, stored)) {
      batch.write(id, key, stored, next);
    }
  }

  private static Bytes better(@Nullable Bytes present, Bytes note) {
    return present == null
            || HoldNote.decode(note).kind().compareTo(HoldNote.decode(present).kind()) > 0
        ? note
        : present;
  }
}
