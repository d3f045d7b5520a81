package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How far one table's hidden keys have moved to their next identity, by one set of production's
 * rows. They move in slices, so that no log entry grows with a branch's writes or with the table.
 *
 * @param missing the old keys that no lookup has found
 * @param found the new key of each searched row that no lookup would find, under its old one
 * @param cursor the key at which the phase goes on
 * @param scanned the tree that the cursor is of
 */
public record KeyMove(
    TreeId missing,
    TreeId found,
    Search search,
    Phase phase,
    Bytes cursor,
    @Nullable TreeId scanned) {
  /** The steps of a move, in their order. */
  public enum Phase {
    /** The only step where the hidden keys keep their bytes. */
    @WireTag(0x5d27e1)
    MASKED_ONLY,
    @WireTag(0xc84b3a)
    MASKED,
    @WireTag(0x13c6a8)
    LOOKUP,
    @WireTag(0x4f90d1)
    OWN_ROWS,
    @WireTag(0x86b23e)
    SEARCH,
    @WireTag(0xb05c77)
    RECALL,
    @WireTag(0xe7d405)
    DONE
  }

  /** The table is searched at most once, which then serves every later write too. */
  public enum Search {
    /** Its time has not come, or lookups tell all. */
    @WireTag(0x2a6fd3)
    NONE,
    /** No key was missing, but that of a later write may be. */
    @WireTag(0x71c09b)
    SKIPPED,
    @WireTag(0x9e3b54)
    BEGUN,
    @WireTag(0xd5481c)
    ENDED
  }

  /**
   * What moves a table's keys, for one task.
   *
   * @param keys takes the new keys
   * @param ownRows gives the next identity of an own row, if that follows from its key
   * @param holdMasked holds the row under an own row's key, if the switch would uncover that
   */
  record Route(
      KeyMover mover,
      HoldTree keys,
      Function<Bytes, Optional<Bytes>> ownRows,
      Consumer<Bytes> holdMasked) {
    KeyMover.Sink sink(Batch batch) {
      return (key, note) -> keys.hide(batch, key, note);
    }
  }

  /** Replicas must agree on these, so a change needs other {@link Rules}. */
  private static final int KEYS_PER_SLICE = 1_000;

  private static final int ROWS_PER_SLICE = 5_000;
  private static final int BYTES_PER_SLICE = 4 << 20;

  static KeyMove begin(ForestDraft draft, Phase first) {
    return new KeyMove(
        draft.root(HiddenKeys.LAYOUT),
        draft.root(HiddenKeys.LAYOUT),
        Search.NONE,
        first,
        Bytes.EMPTY,
        null);
  }

  boolean isDone() {
    return phase == Phase.DONE;
  }

  List<TreeId> trees() {
    return List.of(missing, found);
  }

  /** Returns whether a write would send it back to the search. */
  boolean isReopenedBy(RowChange change) {
    return search == Search.SKIPPED && change.before() != null;
  }

  /** Does the next slice, and returns the move as it is then. */
  KeyMove step(Batch batch, StoreReader store, Route route, TreeId ownRows) {
    KeyMover mover = route.mover();
    return switch (phase) {
      case MASKED_ONLY, MASKED -> keys(store, ownRows, (key, _) -> route.holdMasked().accept(key));
      case LOOKUP ->
          keys(
              store,
              mover.hidden().id(),
              (key, stored) -> {
                Bytes note = mover.hidden().seen(stored);
                if (note != null && !mover.lookUp(key, note, route.sink(batch))) {
                  miss(batch, key, note);
                }
              });
      case OWN_ROWS -> keys(store, ownRows, (_, row) -> holdOwn(batch, route, row));
      case SEARCH -> search(batch, store, mover);
      case RECALL ->
          keys(
              store,
              missing,
              (key, note) -> {
                batch.write(missing, key, note, null);
                recall(batch, route, key, note);
              });
      case DONE -> this;
    };
  }

  /**
   * Moves the hold of a write that is committed meanwhile, since the slices may have passed it. One
   * that found no row is not worth a search: it counts as made after the move.
   *
   * @param wasOwn whether the branch had written the row before
   */
  KeyMove follow(Batch batch, Route route, RowChange change, Optional<Bytes> held, boolean wasOwn) {
    KeyMover mover = route.mover();
    Bytes row = change.after();
    if (row != null) {
      holdOwn(batch, route, row);
    }
    boolean isUnsearched =
        phase.compareTo(Phase.SEARCH) > 0 && search != Search.ENDED && mover.searched() != null;
    KeyMove next =
        isReopenedBy(change) || (isUnsearched && change.before() != null)
            ? in(Phase.SEARCH, Search.BEGUN)
            : this;
    Bytes key = held.orElse(null);
    Bytes note = key == null ? null : mover.hidden().get(batch, key);
    if (key == null || note == null) {
      return next;
    }
    Optional<Bytes> unmoved =
        Optional.ofNullable(wasOwn ? null : change.before())
            .flatMap(route.ownRows())
            .filter(newKey -> mover.isAt(newKey, key));
    if (unmoved.isPresent()) {
      route.keys().hide(batch, unmoved.get(), note);
    } else if (!mover.lookUp(key, note, route.sink(batch))) {
      if (next.phase.compareTo(Phase.SEARCH) <= 0) {
        miss(batch, key, note);
      } else if (change.before() != null || mover.searched() == null) {
        recall(batch, route, key, note);
      }
    }
    return next;
  }

  private KeyMove search(Batch batch, StoreReader store, KeyMover mover) {
    KeyMover.Rows rows = mover.searched();
    if (rows == null) {
      return in(Phase.RECALL, Search.NONE);
    }
    if (search != Search.BEGUN && store.tree(missing, null).count() == 0) {
      return in(Phase.DONE, Search.SKIPPED);
    }
    Consumer<Bytes> index =
        mover.search(
            rows,
            (oldKey, newKey) -> {
              if (!mover.findsByLookup(oldKey) && batch.get(found, oldKey) == null) {
                batch.write(found, oldKey, null, newKey);
              }
            });
    Bytes from = rows.tree().equals(scanned) ? cursor : Bytes.EMPTY;
    return some(rows.reader(), from, ROWS_PER_SLICE, (_, row) -> index.accept(row))
        .map(key -> new KeyMove(missing, found, Search.BEGUN, phase, key, rows.tree()))
        .orElseGet(() -> in(Phase.RECALL, Search.ENDED));
  }

  private void recall(Batch batch, Route route, Bytes key, Bytes note) {
    route
        .mover()
        .inRows(key)
        .map(oldKey -> batch.get(found, oldKey))
        .ifPresentOrElse(
            newKey -> route.keys().hide(batch, newKey, note),
            () -> route.mover().recall(key, note, route.sink(batch)));
  }

  private static void holdOwn(Batch batch, Route route, Bytes row) {
    route.ownRows().apply(row).ifPresent(key -> route.keys().hide(batch, key, HoldNote.OWN_ROW));
  }

  private void miss(Batch batch, Bytes key, Bytes note) {
    new HoldTree(missing, null).hide(batch, key, note);
  }

  private KeyMove keys(StoreReader store, TreeId tree, BiConsumer<Bytes, Bytes> work) {
    return some(store.tree(tree, null), cursor, KEYS_PER_SLICE, work)
        .map(key -> new KeyMove(missing, found, search, phase, key, null))
        .orElseGet(() -> in(nextPhase(), search));
  }

  /** Does a slice of a tree, and returns the key at which the next one begins. */
  private static Optional<Bytes> some(
      TreeReader tree, Bytes from, int most, BiConsumer<Bytes, Bytes> work) {
    try (RowCursor entries = tree.scan(new KeyRange(from, null), false)) {
      long bytes = 0;
      for (int done = 0; entries.next(); done++) {
        if (done == most || bytes >= BYTES_PER_SLICE) {
          return Optional.of(entries.key());
        }
        Bytes value = entries.value();
        bytes += value.length();
        work.accept(entries.key(), value);
      }
    }
    return Optional.empty();
  }

  private KeyMove in(Phase next, Search state) {
    return new KeyMove(missing, found, state, next, Bytes.EMPTY, null);
  }

  private Phase nextPhase() {
    return switch (phase) {
      case MASKED -> Phase.LOOKUP;
      case LOOKUP -> Phase.OWN_ROWS;
      case OWN_ROWS -> Phase.SEARCH;
      case SEARCH -> Phase.RECALL;
      case MASKED_ONLY, RECALL, DONE -> Phase.DONE;
    };
  }
}
