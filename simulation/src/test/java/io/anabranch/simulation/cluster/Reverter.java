package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Verification;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;

/** Merges a change to the {@link Parcels}, and reverts it as soon as no row blocks that. */
final class Reverter {
  private static final String CHANGED = "changed";
  private static final String BYSTANDER = "bystander";

  private final World world;
  private final Client client;
  private final Scheduler director;
  private final Parcels parcels;

  Reverter(World world, Client client, Scheduler director, Parcels parcels) {
    this.world = world;
    this.client = client;
    this.director = director;
    this.parcels = parcels;
  }

  void prepare() {
    for (String branch : List.of(CHANGED, BYSTANDER)) {
      client.finish(client.call(Endpoint.CREATE, branch, new Messages.CreateBranch(false, null)));
    }
    String change =
        "DROP TABLE stamps; ALTER TABLE parcels DROP note, ALTER weight TYPE bigint, ADD colour int"
            + world.pick(
                List.of(
                    "",
                    ", ADD double bigint GENERATED ALWAYS AS (scans * 2) STORED",
                    ", ALTER price TYPE bigint USING price * 100",
                    ", DROP CONSTRAINT parcels_pkey, ADD PRIMARY KEY (id, depot)"));
    edit(CHANGED, change);
    // With an edit of its own to the table, it is never rebased for it.
    edit(BYSTANDER, "CREATE INDEX by_scans ON parcels (scans)");
  }

  /** An attempt that was interrupted may have taken effect. */
  private void edit(String branch, String ddl) {
    try {
      client.insist(branch, sql -> sql.run(ddl));
    } catch (SqlConnection.Failure e) {
      if (!List.of(SqlState.UNDEFINED_TABLE.code(), SqlState.DUPLICATE_TABLE.code())
          .contains(e.state)) {
        throw e;
      }
    }
  }

  void mergeAndRevert() {
    client.call(Endpoint.MERGE_REQUEST, CHANGED, new Messages.RequestMerge(true, false));
    client.call(Endpoint.MERGE_APPROVE, CHANGED, new Messages.Approve(null));
    client.call(Endpoint.MERGE_APPLY, CHANGED, new Messages.Apply(false, null));
    MergeStatus merge =
        client.callUntil(Endpoint.MERGE_WAIT, CHANGED, Messages.Empty.EMPTY, MergeStatus::settled);
    world.check(merge.state() == MergeStatus.State.MERGED, "a merge without misfits ends", merge);
    director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(5)));
    var request = new Messages.Revert(world.chance(0.2) ? List.of("note = 'none'") : null, false);
    while (!revert(request)) {
      world.count("blocked revert");
      director.sleep(Duration.ofMillis(100));
    }
    parcels.reverted();
    world.count("revert");
    director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(1)));
  }

  private boolean revert(Messages.Revert request) {
    try {
      client.finish(client.call(Endpoint.MERGE_REVERT, CHANGED, request));
      return true;
    } catch (ApiException e) {
      world.check(!e.problem().misfits().isEmpty(), "only rows block a revert", e.problem());
      return false;
    }
  }

  /** With the writers stopped, production and the older branch hold all that was committed. */
  void audit() {
    client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT id FROM parcels FOR UPDATE"));
    parcels.audit(Ledger.PRODUCTION);
    catchUp(BYSTANDER);
    parcels.audit(BYSTANDER);
    catchUp(CHANGED);
    client.finish(client.call(Endpoint.REBASE, CHANGED));
    catchUp(CHANGED);
    parcels.audit(CHANGED);
  }

  private void catchUp(String branch) {
    var positions =
        client.insist(Ledger.PRODUCTION, sql -> Ledger.positions(sql, "anabranch_positions"));
    var wanted = new Messages.WaitFor(List.copyOf(positions.values()));
    client.callUntil(Endpoint.WAIT, branch, wanted, Messages.Waited::reached);
    Verification verification =
        client.callUntil(Endpoint.VERIFY, branch, Messages.Empty.EMPTY, Verification::finished);
    world.check(verification.equal(), "a branch verifies against production", branch, verification);
  }
}
