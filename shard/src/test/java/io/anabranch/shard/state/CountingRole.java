package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A role that stores no rows, and only counts its commits and its swaps. */
public final class CountingRole implements ShardRole, Database {
  private static final ColumnId KEY = new ColumnId(2);
  private static final Table TABLE =
      new Table(
          new TableId(1),
          "t",
          List.of(new Column(KEY, "k", Type.TEXT, true, null, null, null)),
          new Table.PrimaryKey(new IndexId(3), "t_pkey", List.of(KEY)),
          KEY,
          List.of(),
          List.of(),
          null,
          null);

  long position;
  long version;
  private long mostTransactionBytes = Long.MAX_VALUE;

  public void limitTransactionsTo(long bytes) {
    mostTransactionBytes = bytes;
  }

  @Override
  public long commit(Batch batch, DatabaseId id, List<RowChange> changes, long epochMillis) {
    return ++position;
  }

  @Override
  public long beginLargeCommit(Batch batch, DatabaseId id, long epochMillis) {
    return commit(batch, id, List.of(), epochMillis);
  }

  @Override
  public void endLargeCommit(Batch batch, DatabaseId id, long epochMillis) {}

  @Override
  public long mark(Batch batch, long cutId, long epochMillis) {
    return ++position;
  }

  @Override
  public long swap(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    version++;
    return ++position;
  }

  @Override
  public Database database(DatabaseId id) {
    return this;
  }

  @Override
  public Map<DatabaseId, Database> databases() {
    return Map.of(DatabaseId.PRODUCTION, this);
  }

  @Override
  public long position(DatabaseId id) {
    return position;
  }

  @Override
  public Schema schema() {
    return new Schema(version, List.of(TABLE));
  }

  @Override
  public Set<TreeId> requires(Bytes command) {
    return Set.of();
  }

  @Override
  public Set<TreeId> switchTrees(SwitchPlan plan) {
    return Set.of();
  }

  @Override
  public int rowCost(TableId table) {
    return 1;
  }

  @Override
  public long mostTransactionBytes() {
    return mostTransactionBytes;
  }

  @Override
  public boolean switchPlanned() {
    return true;
  }

  @Override
  public boolean hasMisfits(TableId table, StoreReader store) {
    return false;
  }

  @Override
  public Misfit.Listing switchMisfits(SwitchPlan plan, StoreReader store, int limit) {
    return Misfit.Listing.NONE;
  }

  @Override
  public List<SwitchRequests.TableSize> sizes(Store store) {
    return List.of();
  }

  @Override
  public TableReader table(TableId table, StoreReader store) {
    return new TableReader() {
      @Override
      public Bytes get(Bytes key) {
        return null;
      }

      @Override
      public RowCursor scan(KeyRange range, boolean reverse) {
        throw new AssertionError("no rows");
      }

      @Override
      public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
        throw new AssertionError("no rows");
      }
    };
  }

  @Override
  public TableReader shadow(TableId table, StoreReader store) {
    throw new AssertionError("no rows");
  }

  @Override
  public void load() {}

  @Override
  public void admit(DatabaseId id, long bytes) {}

  @Override
  public BuildQuorum switchQuorum() {
    return BuildQuorum.MAJORITY;
  }

  @Override
  public void beginSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {}

  @Override
  public void cancelSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {}

  @Override
  public void apply(Batch batch, Bytes command) {}

  @Override
  public void applied() {}

  @Override
  public void startLeading() {}

  @Override
  public void stopLeading() {}

  @Override
  public void close() {}
}
