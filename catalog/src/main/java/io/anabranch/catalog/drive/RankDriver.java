package io.anabranch.catalog.drive;

import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.RankRequests;
import io.anabranch.protocol.RankRequests.Ranks;
import io.anabranch.protocol.ShardRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Flyway gives each migration the next rank, so a branch's own row may hide another migration of
 * production's. Once the branch has production's schema it has that migration too, and this lists
 * it after all others. It can be run again at any time.
 */
public final class RankDriver {

  private static final String RANK = "installed_rank";
  private static final String VERSION = "version";
  private static final String SCRIPT = "script";

  /** The columns that say which migration a row lists, and to what effect. */
  private static final List<String> NAMING = List.of(VERSION, SCRIPT, "type", "success");

  /** The branch's other commands wait meanwhile, so a feed that lags far is not waited for. */
  private static final int MOST_POLLS = 120;

  /** One row of the history. */
  private record Row(Table table, List<@Nullable Object> values) {

    Optional<Object> get(String column) {
      return table
          .findColumn(column)
          .map(found -> values.get(RowCodec.fieldOf(table.layout(), found.id())));
    }

    long rank() {
      return ((Number) get(RANK).orElseThrow()).longValue();
    }

    List<Optional<Object>> name() {
      return NAMING.stream().map(this::get).toList();
    }

    Bytes atRank(long rank) {
      List<@Nullable Object> moved = new ArrayList<>(values);
      moved.set(RowCodec.fieldOf(table.layout(), table.shardKey()), rank);
      return new RowCodec(table.layout()).encode(moved);
    }
  }

  private final Leader leader;
  private final Task task;

  RankDriver(Leader leader, Task task) {
    this.leader = leader;
    this.task = task;
  }

  /** Has a branch's history looked at after the commands in its queue, if Flyway keeps it. */
  public static void enqueue(Draft draft, Branch branch) {
    List<Task> queue = draft.state().queue(branch.id());
    boolean waitsAlready = queue.size() > 1 && queue.getLast().command() instanceof Task.Relist;
    boolean answers = branch.phase() == Branch.Phase.LIVE || branch.phase() == Branch.Phase.PAUSED;
    if (answers
        && !waitsAlready
        && !branch.isForgotten()
        && !branch.isLocked()
        && history(draft.state(), branch.id()).isPresent()) {
      draft.put(
          new Task(
              "relist-" + draft.nextNumber(), branch, Bystander.SYSTEM_USER, new Task.Relist()));
    }
  }

  /** Returns whether that is what a branch is doing now. */
  public static boolean isRunning(CatalogState state, DatabaseId branch) {
    List<Task> queue = state.queue(branch);
    return !queue.isEmpty() && queue.getFirst().command() instanceof Task.Relist;
  }

  private static Optional<Table> history(CatalogState state, DatabaseId branch) {
    return state
        .schema(branch)
        .findTable(MigrationTables.FLYWAY)
        .filter(
            table -> table.findColumn(VERSION).isPresent() && table.findColumn(SCRIPT).isPresent())
        .filter(table -> table.keyColumns().equals(table.findColumn(RANK).stream().toList()))
        .filter(table -> table.column(RANK).type().kind() == Type.Kind.INTEGER);
  }

  void run() {
    CatalogState state = leader.term().state();
    Branch.Definition definition = state.branch(task.database()).definition();
    try {
      leader.checkCancelled(task);
      if (definition.baseVersion() == state.production().current().version() && hasOwnHistory()) {
        awaitFeed();
        history(state, task.database()).ifPresent(table -> relist(table, definition.version()));
      }
    } catch (SqlException e) {
      throw new Stopped(Failure.of(e));
    }
    leader.term().update(draft -> draft.end(task.done()));
  }

  private boolean hasOwnHistory() {
    return Summary.rowsByTable(leader.branches().askAll(new Summarize(task.database())))
        .containsKey(MigrationTables.FLYWAY);
  }

  /** A shard of production that does not answer has no newer rows to give. */
  private void awaitFeed() {
    List<Long> positions =
        leader
            .production()
            .tryAll(new ShardRequests.ReadPosition(DatabaseId.PRODUCTION), Duration.ofSeconds(5))
            .stream()
            .map(position -> position.map(ShardRequests.Position::value).orElse(0L))
            .toList();
    for (int polls = 0; polls < MOST_POLLS; polls++) {
      leader.checkCancelled(task);
      var reports =
          leader
              .branches()
              .askEach(shard ->
                  new BranchRequests.Await(
                      task.database(), positions.get(shard), Shards.POLL_MILLIS));
      if (IntStream.range(0, reports.size())
          .allMatch(shard ->
              reports.get(shard).appliedPosition() >= positions.get(shard)
                  || reports.get(shard).feeding() == BranchRequests.Feeding.PAUSED
                  || reports.get(shard).feeding() == BranchRequests.Feeding.NEEDS_REBASE)) {
        return;
      }
    }
  }

  private void relist(Table table, long schemaVersion) {
    Shards shards = leader.branches();
    List<Ranks> ranks = shards.askAll(new RankRequests.ReadRanks(task.database()));
    if (ranks.stream().anyMatch(shard -> shard.schemaVersion() != schemaVersion)) {
      return;
    }
    NavigableMap<Long, Row> shown = byRank(table, ranks.stream().map(Ranks::shown));
    NavigableMap<Long, Row> fed = byRank(table, ranks.stream().map(Ranks::fed));
    long rank = Stream.concat(shown.keySet().stream(), fed.keySet().stream()).reduce(0L, Math::max);
    for (Row row : hidden(fed, shown)) {
      if (++rank <= Integer.MAX_VALUE) {
        shards.ask(
            Sharding.shardOf(table.column(RANK).type(), rank, table.shardsUsed(shards.count())),
            new RankRequests.Relist(task.database(), schemaVersion, row.atRank(rank)));
      }
    }
  }

  /** Leaves out a repeatable migration, which Flyway just runs, and one that a later row undoes. */
  private static List<Row> hidden(Map<Long, Row> fed, Map<Long, Row> shown) {
    var listed = shown.values().stream().map(Row::name).collect(Collectors.toSet());
    Map<Object, Row> latest = new HashMap<>();
    fed.values().forEach(row -> row.get(VERSION).ifPresent(version -> latest.put(version, row)));
    return latest.values().stream()
        .filter(row -> {
          Row own = shown.get(row.rank());
          return own != null
              && !own.get(SCRIPT).equals(row.get(SCRIPT))
              && !listed.contains(row.name());
        })
        .sorted(Comparator.comparingLong(Row::rank))
        .toList();
  }

  private static NavigableMap<Long, Row> byRank(Table table, Stream<List<Bytes>> shards) {
    var codec = new RowCodec(table.layout());
    NavigableMap<Long, Row> rows = new TreeMap<>();
    shards
        .flatMap(List::stream)
        .map(row -> new Row(table, codec.decode(row)))
        .forEach(row -> rows.put(row.rank(), row));
    return rows;
  }
}
