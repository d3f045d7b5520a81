package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How far a pending switch has moved one table's hidden keys to their next identity. They move in
 * slices before the swap, so that no log entry grows with a branch's writes or with the table.
 *
 * @param from the version of production's schema whose key they are
 * @param to the same afterwards
 * @param identity what they are afterwards
 * @param keys the tree that replaces the hidden keys at the swap
 * @param missing the old keys that no lookup has found
 * @param converted each of those under the form that production's rewrites have given it, if any
 * @param late the missing keys of writes that came too late for the search
 * @param cursor the key at which the phase goes on
 * @param scanned the tree that the cursor is of
 */
public record KeyMove(
    long from,
    long to,
    RowIdentity identity,
    TreeId keys,
    TreeId missing,
    TreeId converted,
    TreeId late,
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

  /**
   * What moves a table's keys, for one task.
   *
   * @param ownRows gives the next identity of an own row, if that follows from its key
   * @param holdMasked holds the row under an own row's key, if the switch would uncover that
   */
  record Route(
      KeyMover mover, Function<Bytes, Optional<Bytes>> ownRows, Consumer<Bytes> holdMasked) {}

  /** Replicas must agree on these, so a change needs other {@link Rules}. */
  private static final int KEYS_PER_SLICE = 1_000;

  private static final int ROWS_PER_SLICE = 5_000;
  private static final int BYTES_PER_SLICE = 4 << 20;

  static KeyMove begin(ForestDraft draft, long from, long to, RowIdentity identity, Phase first) {
    return new KeyMove(
        from,
        to,
        identity,
        draft.root(HiddenKeys.LAYOUT),
        draft.root(HiddenKeys.LAYOUT),
        draft.root(HiddenKeys.LAYOUT),
        draft.root(HiddenKeys.LAYOUT),
        first,
        Bytes.EMPTY,
        null);
  }

  boolean isDone() {
    return phase == Phase.DONE;
  }

  boolean leads(long oldVersion, long newVersion) {
    return from == oldVersion && to == newVersion;
  }

  /** Production's later changes alter how its rows give the same identity. */
  KeyMove as(RowIdentity next) {
    return new KeyMove(from, to, next, keys, missing, converted, late, phase, cursor, scanned);
  }

  List<TreeId> trees() {
    return List.of(keys, missing, converted, late);
  }

  /** Does the next slice, and returns the move as it is then. */
  KeyMove step(Batch batch, StoreReader store, Route route, TreeId ownRows) {
    KeyMover mover = route.mover();
    KeyMover.Sink sink = sink(batch);
    TreeReader unfound = store.tree(missing, null);
    KeyMover.Rows searched = mover.searched();
    return switch (phase) {
      case MASKED_ONLY, MASKED ->
          some(
              store.tree(ownRows, null),
              KEYS_PER_SLICE,
              (key, _) -> route.holdMasked().accept(key));
      case LOOKUP ->
          some(
              mover.hidden(),
              KEYS_PER_SLICE,
              (key, note) -> {
                if (!mover.lookUp(key, note, sink)) {
                  miss(batch, mover, key, note);
                }
              });
      case OWN_ROWS ->
          some(store.tree(ownRows, null), KEYS_PER_SLICE, (_, row) -> holdOwn(batch, route, row));
      case SEARCH -> {
        if (searched == null || unfound.count() == 0) {
          yield nextPhase();
        }
        Consumer<Bytes> search =
            mover.search(searched, sink, form -> takeMissing(batch, mover, form));
        yield at(searched.tree().equals(scanned) ? cursor : Bytes.EMPTY, searched.tree())
            .some(searched.reader(), ROWS_PER_SLICE, (_, row) -> search.accept(row));
      }
      case RECALL -> some(unfound, KEYS_PER_SLICE, (key, note) -> mover.recall(key, note, sink));
      case DONE -> this;
    };
  }

  /**
   * Moves the hold of a write that is committed meanwhile, since the slices may have passed it. One
   * that replaces no row of production's is not worth a search: it counts as made after the swap.
   *
   * @param replaced production's row as the write found it, if it found one
   */
  void follow(
      Batch batch,
      Route route,
      TreeId hidden,
      Optional<Bytes> held,
      @Nullable Bytes replaced,
      @Nullable Bytes row) {
    if (row != null) {
      holdOwn(batch, route, row);
    }
    KeyMover mover = route.mover();
    held.ifPresent(key -> {
      Bytes note = Objects.requireNonNull(batch.get(hidden, key));
      Optional<Bytes> unmoved =
          Optional.ofNullable(replaced)
              .flatMap(route.ownRows())
              .filter(next -> mover.isAt(next, key));
      if (unmoved.isPresent()) {
        sink(batch).accept(unmoved.get(), note);
      } else if (!mover.lookUp(key, note, sink(batch))) {
        if (phase.compareTo(Phase.SEARCH) < 0) {
          miss(batch, mover, key, note);
        } else if (replaced != null || mover.searched() == null) {
          HiddenKeys.hide(batch, late, key, note);
        }
      }
    });
  }

  /** Ends a move that is done, at the swap. */
  void finish(Batch batch, StoreReader store, KeyMover mover) {
    mover.move(store.tree(late, null), sink(batch));
  }

  private KeyMover.Sink sink(Batch batch) {
    return (key, note) -> HiddenKeys.hide(batch, keys, key, note);
  }

  private void holdOwn(Batch batch, Route route, Bytes row) {
    route
        .ownRows()
        .apply(row)
        .ifPresent(key -> HiddenKeys.hide(batch, keys, key, HoldNote.OWN_ROW));
  }

  private void miss(Batch batch, KeyMover mover, Bytes key, Bytes note) {
    HiddenKeys.hide(batch, missing, key, note);
    if (mover.converts()) {
      mover
          .inRows(key)
          .ifPresent(form -> batch.write(converted, form, batch.get(converted, form), key));
    }
  }

  private @Nullable Bytes takeMissing(Batch batch, KeyMover mover, Bytes form) {
    Bytes key = mover.converts() ? batch.get(converted, form) : form;
    Bytes note = key == null ? null : batch.get(missing, key);
    if (key != null && note != null) {
      batch.write(missing, key, note, null);
    }
    return note;
  }

  private KeyMove some(TreeReader tree, int most, BiConsumer<Bytes, Bytes> work) {
    try (RowCursor entries = tree.scan(new KeyRange(cursor, null), false)) {
      long bytes = 0;
      for (int done = 0; entries.next(); done++) {
        if (done == most || bytes >= BYTES_PER_SLICE) {
          return at(entries.key(), scanned);
        }
        Bytes value = entries.value();
        bytes += value.length();
        work.accept(entries.key(), value);
      }
    }
    return nextPhase();
  }

  private KeyMove at(Bytes key, @Nullable TreeId tree) {
    return new KeyMove(from, to, identity, keys, missing, converted, late, phase, key, tree);
  }

  private KeyMove nextPhase() {
    Phase next =
        switch (phase) {
          case MASKED -> Phase.LOOKUP;
          case LOOKUP -> Phase.OWN_ROWS;
          case OWN_ROWS -> Phase.SEARCH;
          case SEARCH -> Phase.RECALL;
          case MASKED_ONLY, RECALL, DONE -> Phase.DONE;
        };
    return new KeyMove(from, to, identity, keys, missing, converted, late, next, Bytes.EMPTY, null);
  }
}
