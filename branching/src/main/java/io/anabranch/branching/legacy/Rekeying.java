package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.Base;
import io.anabranch.model.row.RowChange;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table's hidden keys on the way to their next identity, before a swap or the end of a hold.
 *
 * @param from the version of production's schema whose key they are
 * @param to the same afterwards
 * @param identity what they are afterwards
 * @param keys the tree that replaces the hidden keys
 * @param move the move by the rows that the branch reads next
 * @param ahead the move by the mirror's rows, if the branch goes on standing still
 */
public record Rekeying(
    long from, long to, RowIdentity identity, TreeId keys, KeyMove move, @Nullable Ahead ahead) {
  /**
   * Finds the keys that count once the branch leaves a freeze.
   *
   * @param mirror has only this table, or lacks even that
   */
  public record Ahead(FreezeId freeze, Base mirror, KeyMove move) {
    Ahead with(KeyMove next) {
      return new Ahead(freeze, mirror, next);
    }
  }

  /** The route of each move, for one task. */
  record Routes(KeyMove.Route next, KeyMove.@Nullable Route ahead) {}

  boolean isDone() {
    return moves().allMatch(KeyMove::isDone);
  }

  boolean leads(long oldVersion, long newVersion) {
    return from == oldVersion && to == newVersion;
  }

  @Nullable FreezeId freeze() {
    return ahead == null ? null : ahead.freeze();
  }

  public List<TreeId> trees() {
    return Stream.concat(Stream.of(keys), moves().flatMap(each -> each.trees().stream())).toList();
  }

  /** Does the next slice. */
  Rekeying step(Batch batch, StoreReader store, Routes routes, TreeId ownRows) {
    if (ahead == null || !move.isDone()) {
      return with(move.step(batch, store, routes.next(), ownRows), ahead);
    }
    KeyMove.Route route = Objects.requireNonNull(routes.ahead());
    return with(move, ahead.with(ahead.move().step(batch, store, route, ownRows)));
  }

  /** See {@link KeyMove#follow}. */
  Rekeying follow(
      Batch batch, Routes routes, RowChange change, Optional<Bytes> held, boolean wasOwn) {
    KeyMove next = move.follow(batch, routes.next(), change, held, wasOwn);
    if (ahead == null) {
      return with(next, null);
    }
    KeyMove.Route route = Objects.requireNonNull(routes.ahead());
    return with(next, ahead.with(ahead.move().follow(batch, route, change, held, wasOwn)));
  }

  private Rekeying with(KeyMove next, @Nullable Ahead nextAhead) {
    return new Rekeying(from, to, identity, keys, next, nextAhead);
  }

  private Stream<KeyMove> moves() {
    return ahead == null ? Stream.of(move) : Stream.of(move, ahead.move());
  }
}
