package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.branching.legacy.HoldNote.OneSided;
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
record HoldTree(TreeId id, @Nullable FreezeId freeze, Side side) {
  /** A NULL, which no row's key has. Its entry counts the keys that only one side holds. */
  private static final Bytes COUNTS = Bytes.wrap(new byte[] {0});

  /** Which rows a key is written for. Those of both sides are read as the branch stands. */
  enum Side {
    BOTH,
    FROZEN,
    FED
  }

  /** Reads the keys that count. It lasts as long as the reader that it was opened on. */
  final class Reader {
    private final TreeReader tree;

    private Reader(TreeReader tree) {
      this.tree = tree;
    }

    /** Returns false only if no key counts. */
    boolean mayHold() {
      return tree.count() > 0;
    }

    /** Returns whether some key may count for only one side. */
    boolean hasSides() {
      return tree.get(COUNTS) != null;
    }

    @Nullable Bytes get(Bytes key) {
      return seen(tree.get(key));
    }

    RowCursor scan(KeyRange range, boolean reverse) {
      return new MappedCursor(tree.scan(range, reverse), entry -> seen(entry.value()));
    }
  }

  HoldTree(TreeId id, @Nullable FreezeId freeze) {
    this(id, freeze, Side.BOTH);
  }

  Reader open(StoreReader store) {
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
      recount(
          batch,
          HoldNote.splitOf(stored),
          Objects.equals(frozen, fed) ? null : HoldNote.splitOf(next));
    }
  }

  /** All the split notes of a tree are of one freeze, since each move fills a new tree. */
  private void recount(
      Batch batch, HoldNote.@Nullable Split before, HoldNote.@Nullable Split after) {
    HoldNote.Split either = before != null ? before : after;
    if (either == null) {
      return;
    }
    Bytes stored = batch.get(id, COUNTS);
    HoldNote.Split counts = HoldNote.splitOf(stored);
    OneSided keys = counts == null ? OneSided.NONE : Objects.requireNonNull(counts.oneSided());
    OneSided next = keys.replacing(OneSided.of(before), OneSided.of(after));
    if (!next.equals(keys)) {
      batch.write(id, COUNTS, stored, HoldNote.counts(either.freeze(), next));
    }
  }

  private static Bytes better(@Nullable Bytes present, Bytes note) {
    return present == null
            || HoldNote.decode(note).kind().compareTo(HoldNote.decode(present).kind()) > 0
        ? note
        : present;
  }
}
