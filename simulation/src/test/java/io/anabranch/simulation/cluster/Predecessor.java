package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.base.Scheduler;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;

/**
 * Merges columns into the tables and out again before the scenario begins. Its seeds, builds and
 * faults then meet rows of several layouts, and a purge that is under way.
 */
final class Predecessor {
  private static final String BRANCH = "earlier";

  private final World world;
  private final Client client;
  private final Scheduler director;

  Predecessor(World world, Client client, Scheduler director) {
    this.world = world;
    this.client = client;
    this.director = director;
  }

  void work() {
    client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
    merge(
        """
        ALTER TABLE accounts ADD COLUMN IF NOT EXISTS legacy text DEFAULT 'old';
        ALTER TABLE pages ADD COLUMN IF NOT EXISTS legacy text, ADD COLUMN IF NOT EXISTS ink int NOT NULL DEFAULT 3\
        """);
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run(
                "UPDATE accounts SET legacy = 'secret' WHERE id % 2 = 0; UPDATE pages SET legacy = 'secret' WHERE page < 4"));
    merge(
        """
        ALTER TABLE accounts DROP COLUMN IF EXISTS legacy;
        ALTER TABLE pages DROP COLUMN IF EXISTS legacy;
        ALTER TABLE pages ADD COLUMN legacy text\
        """);
    client.finish(client.call(Endpoint.DROP, BRANCH));
    world.count("mixed layouts");
  }

  private void merge(String change) {
    client.insist(BRANCH, sql -> sql.run(change));
    client.call(Endpoint.MERGE_REQUEST, BRANCH, Messages.RequestMerge.CHECKED);
    client.call(Endpoint.MERGE_APPROVE, BRANCH, new Messages.Approve(null));
    MergeStatus status = client.call(Endpoint.MERGE_APPLY, BRANCH, new Messages.Apply(false));
    while (!status.settled()) {
      director.sleep(Duration.ofMillis(20));
      status = client.call(Endpoint.MERGE_WAIT, BRANCH);
    }
    world.check(status.state() == MergeStatus.State.MERGED, "an easy merge ends", status);
  }

  void audit() {
    var rows =
        client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT ink, legacy IS NULL FROM pages"));
    world.check(
        rows.stream().allMatch(List.of("3", "t")::equals),
        "old rows have a new column's default, and a dropped value never comes back",
        rows);
  }
}
