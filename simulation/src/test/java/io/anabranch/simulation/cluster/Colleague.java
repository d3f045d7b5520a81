package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Merges changes of another table while the developer works, and sometimes pauses them. It holds
 * one merge postponed until the developer's has swapped, which must not have to wait for it.
 */
final class Colleague {
  private static final String BRANCH = "colleague";
  private static final int MOST_MERGES = 3;

  private final World world;
  private final Client client;
  private final Scheduler director;
  private CompletableFuture<?> working = CompletableFuture.completedFuture(null);
  private boolean stopping;
  private int rows;
  private int columns;

  Colleague(World world, Client client, Scheduler director) {
    this.world = world;
    this.client = client;
    this.director = director;
  }

  void start() {
    working =
        director
            .spawn("colleague", this::work)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                world.fail(Futures.cause(failure));
              }
            });
  }

  void stop() {
    stopping = true;
    director.await(working);
  }

  private boolean work() {
    production("CREATE TABLE IF NOT EXISTS memos (id int PRIMARY KEY)");
    write();
    client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
    while (columns < MOST_MERGES && !stopping) {
      alter();
      merge();
      columns++;
      check();
    }
    client.finish(client.call(Endpoint.DROP, BRANCH));
    return true;
  }

  /** An attempt whose gateway died may still take effect, and then the next finds the column. */
  private void alter() {
    String ddl =
        "ALTER TABLE memos ADD c%1$d int GENERATED ALWAYS AS (id + %1$d) STORED".formatted(columns);
    try {
      client.insist(BRANCH, sql -> sql.run(ddl));
    } catch (SqlConnection.Failure e) {
      if (!e.state.equals(SqlState.DUPLICATE_COLUMN.code())) {
        throw e;
      }
    }
  }

  private void merge() {
    client.call(Endpoint.MERGE_REQUEST, BRANCH, Messages.RequestMerge.CHECKED);
    client.call(Endpoint.MERGE_APPROVE, BRANCH, new Messages.Approve(null));
    MergeStatus status =
        client.call(Endpoint.MERGE_APPLY, BRANCH, new Messages.Apply(world.chance(0.5)));
    world.check(status.waitingFor().isEmpty(), "no merge waits for one of other tables", status);
    if (world.chance(0.5)) {
      director.sleep(world.between(Duration.ofMillis(1), Duration.ofMillis(100)));
      pause();
    }
    while (status.state() != State.MERGED || !status.settled()) {
      write();
      status = client.call(Endpoint.MERGE_WAIT, BRANCH);
      world.check(
          !Set.of(State.REFUSED, State.CANCELLED, State.BLOCKED).contains(status.state()),
          "a merge without conflicts goes through",
          status);
      if (status.state() == State.READY) {
        holdOn();
        client.call(Endpoint.MERGE_SWAP, BRANCH, Messages.Target.LATEST);
      }
    }
  }

  private void pause() {
    try {
      client.call(Endpoint.MERGE_PAUSE, BRANCH, Messages.Target.LATEST);
    } catch (ApiException tooLate) {
      world.check(
          tooLate.problem().kind() == Problem.Kind.REFUSED,
          "a late pause is refused",
          tooLate.problem());
      return;
    }
    write();
    holdOn();
    MergeStatus status = client.call(Endpoint.MERGE, BRANCH);
    world.check(status.state() == State.PAUSED, "a paused merge stays paused", status);
    check();
    world.count("paused merge");
    client.call(Endpoint.MERGE_RESUME, BRANCH, Messages.Target.LATEST);
  }

  /** Leaves the merge as it is for a while, or until the developer has merged. */
  private void holdOn() {
    production("CREATE TABLE IF NOT EXISTS beside%d (id int PRIMARY KEY)".formatted(columns));
    if (world.chance(0.6)) {
      director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(3)));
    } else if (!stopping) {
      while (!stopping) {
        director.sleep(Duration.ofMillis(200));
      }
      world.count("merge held past another");
    }
  }

  private void write() {
    production(
        "INSERT INTO memos (id) VALUES (%d), (%d) ON CONFLICT DO NOTHING"
            .formatted(rows, rows + 1));
    rows += 2;
  }

  private void check() {
    List<List<String>> expected =
        IntStream.range(0, rows)
            .mapToObj(id ->
                IntStream.range(-1, columns)
                    .mapToObj(c -> String.valueOf(id + Math.max(c, 0)))
                    .toList())
            .toList();
    List<List<String>> found = production("SELECT * FROM memos ORDER BY id");
    world.check(found.equals(expected), "overlapping merges keep every row", found, expected);
  }

  private List<List<String>> production(String statement) {
    return client.insist(Ledger.PRODUCTION, sql -> sql.run(statement));
  }
}
