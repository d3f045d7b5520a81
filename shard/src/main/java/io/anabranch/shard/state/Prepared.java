package io.anabranch.shard.state;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.staging.StagedWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that has promised to commit here, and awaits its outcome.
 *
 * @param decider the one shard that knows the outcome, in records that have no vote
 * @param changes always in the database's present schema: a swap translates them
 * @param locks the row and advisory locks that the changes do not imply
 * @param rider set if a schema switch decides it, in place of the decider
 * @param staged all its writes and locks, if it is large; no swap comes while it is prepared
 * @param vote null for a rider, and in records from before all shards voted at once
 */
public record Prepared(
    DatabaseId database,
    int decider,
    List<RowChange> changes,
    List<LockKey> locks,
    @Nullable Rider rider,
    @Nullable StagedWrites staged,
    @Nullable Vote vote) {
  /** This shard's part of the outcome: the transaction commits if the others have voted too. */
  public record Vote(List<Integer> others, long stamp) {}

  /** Returns the shards whose logs hold the rest of the outcome. */
  public List<Integer> others() {
    return vote == null ? List.of(decider) : vote.others();
  }

  /** Returns the lowest stamp that it may commit with. */
  public long stamp() {
    return vote == null ? 0 : vote.stamp();
  }

  /**
   * Ties a transaction to the switch of its own DDL.
   *
   * @param firstRows rows of the tables that the switch creates or alters, which join the changes
   *     at the swap
   * @param swapped whether the switch has swapped here, so that the transaction is committed
   */
  public record Rider(
      long switchId, List<RowChange> firstRows, boolean swapped, @Nullable Carried carried) {
    public Rider(long switchId, List<RowChange> firstRows, boolean swapped) {
      this(switchId, firstRows, swapped, null);
    }
  }

  /**
   * Ties a rider to one attempt. It aborts once that has ended here, and the switch goes on.
   *
   * @param tables those that nobody else may write meanwhile
   */
  public record Carried(long attempt, Set<TableId> tables) {}

  /** Returns whether it waits for a switch that has not swapped here. */
  public boolean awaitsSwap() {
    return rider != null && !rider.swapped();
  }

  /** Returns whether a read may meet what it wrote. A rider's rows come with its swap. */
  public boolean mayMeet(Operation.Source source, Arguments arguments) {
    if (rider != null) {
      return true;
    }
    return staged != null
        ? staged.mayMeet(source, arguments)
        : OwnRows.meets(changesByKey(source.table()), source, arguments);
  }

  NavigableMap<Bytes, RowChange> changesByKey(TableId table) {
    var byKey = new TreeMap<Bytes, RowChange>();
    for (RowChange change : changes) {
      if (change.table().equals(table)) {
        byKey.put(change.key(), change);
      }
    }
    return byKey;
  }

  boolean writes(TableId table) {
    return (staged != null && staged.touches(table))
        || changes.stream().anyMatch(change -> change.table().equals(table));
  }

  /** Returns this transaction after a swap, which commits it if it rides that switch. */
  Prepared after(long switchId, long attempt, Translation translation) {
    Prepared translated = affectedBy(translation) ? translate(translation) : this;
    if (rider == null
        || rider.switchId() != switchId
        || (rider.carried() != null && rider.carried().attempt() != attempt)) {
      return translated;
    }
    var all = new LinkedHashMap<LockKey, RowChange>();
    for (RowChange change : Iterables.concat(translated.changes, rider.firstRows())) {
      all.merge(LockKey.row(database, change.table(), change.key()), change, Prepared::merge);
    }
    return new Prepared(
        database,
        decider,
        List.copyOf(all.values()),
        translated.locks,
        new Rider(switchId, List.of(), true),
        staged,
        vote);
  }

  /** Returns whether it wrote or locked rows of a table that a swap changes. */
  private boolean affectedBy(Translation translation) {
    return changes.stream().anyMatch(change -> translation.affects(change.table()))
        || locks.stream().anyMatch(lock -> !survives(lock, translation));
  }

  /** Returns this transaction in the new schema. An armed shard prepares only what fits it. */
  private Prepared translate(Translation translation) {
    var translated = new ArrayList<RowChange>();
    var byNewKey = new HashMap<LockKey, Integer>();
    for (RowChange old : changes) {
      for (RowChange part : translation.apply(old)) {
        Integer place =
            byNewKey.putIfAbsent(
                LockKey.row(database, part.table(), part.key()), translated.size());
        if (place == null) {
          translated.add(part);
        } else {
          translated.set(place, merge(translated.get(place), part));
        }
      }
    }
    List<LockKey> kept = locks.stream().filter(lock -> survives(lock, translation)).toList();
    return new Prepared(database, decider, translated, kept, rider, staged, vote);
  }

  private static boolean survives(LockKey lock, Translation translation) {
    return !lock.kind().isOfRow() || translation.keepsKeys(new TableId(lock.object()));
  }

  /** Under a new primary key, one row may leave the key that another takes. */
  private static RowChange merge(RowChange first, RowChange second) {
    return new RowChange(
        first.table(),
        first.key(),
        first.before() == null ? second.before() : first.before(),
        first.after() == null ? second.after() : first.after(),
        first.before() == null ? second.source() : first.source());
  }
}
