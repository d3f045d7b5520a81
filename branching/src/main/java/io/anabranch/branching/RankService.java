package io.anabranch.branching;

import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.support.Handlers;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.RankRequests.Ranks;
import io.anabranch.protocol.RankRequests.ReadRanks;
import io.anabranch.protocol.RankRequests.Relist;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Serves {@link io.anabranch.protocol.RankRequests}. */
final class RankService {

  /** A shard's share of a history of many thousands of migrations is well below this. */
  private static final int MOST_BYTES = 4 << 20;

  private final MirrorHost host;

  RankService(MirrorHost host) {
    this.host = host;
  }

  void register(Handlers handlers) {
    handlers.serveAsLeader(ReadRanks.class, Set.of(NodeKind.CATALOG), this::read);
    handlers.serveAsLeader(Relist.class, Set.of(NodeKind.CATALOG), this::relist);
  }

  private CompletableFuture<Ranks> read(ReadRanks request) {
    Branch branch = host.data().started(request.branch());
    Table table = branch.schema().table(MigrationTables.FLYWAY);
    BaseTable base = branch.base().tables().get(table.id());
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() ->
            new Ranks(
                branch.schema().version(),
                rows(branch.table(table.id(), snapshot)),
                base == null ? List.of() : rows(base.reader(table, branch.baseTrees(snapshot)))))
        .whenComplete((_, _) -> snapshot.close());
  }

  private static List<Bytes> rows(TableReader table) {
    List<Bytes> rows = new ArrayList<>();
    try (RowCursor cursor = table.scan(KeyRange.ALL, false)) {
      for (long bytes = 0; cursor.next(); bytes += rows.getLast().length()) {
        if (bytes > MOST_BYTES) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the table is too large for a history of migrations");
        }
        rows.add(cursor.value());
      }
    }
    return rows;
  }

  private CompletableFuture<Done> relist(Relist request) {
    var command =
        new MirrorCommand.Relist(request.branch(), request.schemaVersion(), request.row());
    return host.shard().propose(command.encode()).thenApply(_ -> Done.DONE);
  }
}
