package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.staging.StagedWrites;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A transaction that was prepared when a {@link Version} was taken, and what became of it. */
public final class Undecided {
  private final Prepared prepared;
  private final CompletableFuture<OptionalLong> stampIfCommitted;
  private final Map<TableId, NavigableMap<Bytes, RowChange>> byTable = new HashMap<>(0);

  Undecided(Prepared prepared, CompletableFuture<OptionalLong> stampIfCommitted) {
    this.prepared = prepared;
    this.stampIfCommitted = stampIfCommitted;
  }

  /** Returns the transaction, in the schema of the version. */
  public Prepared prepared() {
    return prepared;
  }

  /** Returns what it wrote to a table, by key. */
  public NavigableMap<Bytes, RowChange> changes(TableId table) {
    return byTable.computeIfAbsent(table, prepared::changesByKey);
  }

  /** Returns whether a read may meet what it wrote. */
  public boolean mayMeet(Operation.Source source, Arguments arguments) {
    StagedWrites staged = prepared.staged();
    return staged != null
        ? staged.mayMeet(source, arguments)
        : OwnRows.meets(changes(source.table()), source, arguments);
  }

  /** Completes while the log's conclusion is being applied, so no reader may go on in that task. */
  public CompletableFuture<?> concluded() {
    return stampIfCommitted;
  }

  /** Returns the stamp that it has committed with. */
  public long stamp() {
    return stampIfCommitted.resultNow().orElseThrow();
  }

  /**
   * Returns whether a read must show it. It must have concluded. One that rides a switch shows with
   * the new schema, whatever the stamps.
   */
  public boolean isVisible(ReadAt at) {
    OptionalLong stamp = stampIfCommitted.resultNow();
    return stamp.isPresent()
        && !prepared.awaitsSwap()
        && (at.oneShard() || stamp.getAsLong() <= at.stamp());
  }
}
