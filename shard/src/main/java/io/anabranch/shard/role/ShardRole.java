package io.anabranch.shard.role;

import io.anabranch.base.Bytes;
import io.anabranch.base.budget.Priority;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.RootEditor;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a shard holds: production's tables and change log, or a mirror and its branches. The shard
 * server runs transactions and switches the same way for both, and leaves storage to the role.
 *
 * <p>Methods run on the shard's loop. Those that take a batch apply a logged command, so they must
 * be deterministic. Commits may share a batch; every other command gets its own. The role owns the
 * forest, the change log and the meta keys that start with 'r'.
 */
public interface ShardRole extends AutoCloseable {
  /** Reads the role's state, at start and after a Raft snapshot was installed. */
  void load();

  /** Returns the database, or null if it does not exist or does not answer yet. */
  @Nullable Database database(DatabaseId id);

  /** Throws if a database takes no statements now. */
  default void requireAnswering(DatabaseId id) {}

  /** Returns every database that answers. */
  Map<DatabaseId, Database> databases();

  /** Returns the names of the branches that it was told to make, and not to drop. */
  default Map<DatabaseId, String> branchNames() {
    return Map.of();
  }

  default Set<DatabaseId> unlockedBranches() {
    return Set.of();
  }

  /** Returns the highest of the catalog's steps that it remembers. */
  default long lastStep() {
    return 0;
  }

  /** Returns production's newest position, or a branch's P. */
  long position(DatabaseId id);

  /** Returns the checksum of the whole change log, which only production keeps. */
  default long logChecksum() {
    throw new UnsupportedOperationException("this shard keeps no change log");
  }

  /** Says whether the change log has this checksum at a position, as far as it is still kept. */
  default CompletableFuture<Boolean> logPasses(long position, long checksum) {
    throw new UnsupportedOperationException("this shard keeps no change log");
  }

  /**
   * Starts to follow the rows that a statement finds in a snapshot of a database, while this
   * replica leads. Returns null if only the shard's transactions change the table.
   */
  default @Nullable FedRows followFeed(
      DatabaseId id, Database database, TableId table, Supplier<Snapshot> snapshot) {
    return null;
  }

  /** Throws the error that refuses every write to a database, if there is one. */
  default void requireWritable(DatabaseId id) {}

  /** Returns whether the database may have a lock that {@link #requireWritable} has lost. */
  default boolean doubtsLock(DatabaseId id) {
    return false;
  }

  /** Completes on the loop once that doubt has ended, or fails after a while. */
  default CompletableFuture<Void> learnLock(DatabaseId id) {
    return CompletableFuture.completedFuture(null);
  }

  /** Throws the error that refuses a commit of this many more bytes, if there is one. */
  void admit(DatabaseId id, long bytes);

  /** Returns the most bytes of keys and rows that one transaction may write here. */
  long mostTransactionBytes();

  /**
   * Gives the origin of what is applied next. It is not called for the part of a shard's log that a
   * release wrote which logged none.
   */
  default void attribute(Origin origin) {}

  /** Applies a commit and returns its position. Each key appears once. */
  long commit(Batch batch, DatabaseId id, List<RowChange> changes, long epochMillis);

  /** Returns a commit of which nothing is done ahead. Any thread. */
  default ReadyCommit commitLater(DatabaseId id, List<RowChange> changes) {
    return (batch, epochMillis) -> commit(batch, id, changes, epochMillis);
  }

  /** Returns what any thread can use to do ahead as much of a commit as needs no loop. */
  default Function<List<RowChange>, ReadyCommit> commitPreparer(DatabaseId id) {
    return changes -> commitLater(id, changes);
  }

  /**
   * Starts a commit that is too large for one batch, and returns its position. Its changes follow
   * through {@link #commit}, a slice at a time, between those of other transactions.
   */
  long beginLargeCommit(Batch batch, DatabaseId id, long epochMillis);

  /** Says that the last slice of a large commit has been applied. */
  void endLargeCommit(Batch batch, DatabaseId id, long epochMillis);

  /** Logs a cut's marker and returns its position. */
  long mark(Batch batch, long cutId, long epochMillis);

  /** Returns the replicas that must have built a switch's trees before it swaps. */
  BuildQuorum switchQuorum();

  /**
   * Counts the builds and copies, other than those of switches, that clients wait for and that this
   * replica lacks. The lead goes to a replica with fewer.
   */
  default int unfinishedWork() {
    return 0;
  }

  /** Returns whether it has no files of its own left to delete. Any thread. */
  default boolean settled() {
    return true;
  }

  /** Returns the key mark that a restore of this moment would give a table. */
  default @Nullable Long savedKeyMark(TableId table) {
    return null;
  }

  /** Has a restore of any later moment give a table that key mark, or none. */
  default void saveKeyMark(Batch batch, TableId table, @Nullable Long mark, long epochMillis) {}

  /** Returns whether this store goes on without rows that its peers may have. */
  default boolean hasLostRows() {
    return false;
  }

  /** Returns false if no database {@linkplain Database#awaits awaits} a table here. It is quick. */
  default boolean lacksTables() {
    return false;
  }

  /** Returns whether a replica that has applied this far may have tables still to come. */
  default boolean mayLackTables() {
    return false;
  }

  /** Returns whether this replica could answer nobody until it has copied its data. Any thread. */
  default boolean awaitsFirstCopy() {
    return false;
  }

  /**
   * Returns work for another thread, which shortens this replica's next step of the switch, {@link
   * #beginSwitch} or {@link #swap}, if nothing changes in between. It has no other effect.
   */
  default Runnable prepareSwitch(SwitchPlan plan) {
    return () -> {};
  }

  void beginSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis);

  void cancelSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis);

  /** Makes the pending switch the schema and returns its position. Its trees are complete here. */
  long swap(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis);

  /**
   * Returns the trees that must be complete or staged here before one of the role's commands
   * applies.
   */
  Set<TreeId> requires(Bytes command);

  /** Applies one of the role's own commands. */
  void apply(Batch batch, Bytes command);

  /** Makes the changes of rows that {@link #apply} would, and has no other effect. */
  default void rehearse(RootEditor rows, Bytes command) {}

  /** Does the same for {@link #commit}. */
  default void rehearseCommit(RootEditor rows, DatabaseId id, List<RowChange> changes) {}

  /** Runs after batches were committed, on every replica. */
  void applied();

  /** Returns whether a peer's state should replace this replica's. Any thread. */
  default boolean wantsSnapshot() {
    return false;
  }

  /** Says who waits for the snapshot that it {@linkplain #wantsSnapshot wants}. Any thread. */
  default Priority snapshotPriority() {
    return Priority.AWAITED;
  }

  /** Says in an operator's words what the role keeps this replica waiting for. Any thread. */
  default @Nullable String waiting() {
    return null;
  }

  /** Runs when this replica leads and has applied its whole log. */
  void startLeading();

  void stopLeading();

  @Override
  void close();
}
