package io.anabranch.node.warm;

import com.google.common.base.Preconditions;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.client.ClusterClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Plays the parts of the catalog and a gateway in a first branch of a stage's table, so that the
 * stage runs the code that a branch node needs until its first answer.
 */
final class BranchRehearsal {
  private static final DatabaseId BRANCH = new DatabaseId(1);
  private static final String NAME = "rehearsal";
  private static final int WAIT_MILLIS = 1000;
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** With so many, the stage's table comes after the seed's head, as a large one does. */
  private static final int ROWS = 2000;

  private final Stage stage;
  private final LeaderRehearsal production;
  private final Router catalog;

  /** Goes as far as the branch's first answer. */
  BranchRehearsal(Stage stage) {
    this.stage = stage;
    production = new LeaderRehearsal(stage);
    production.load(ROWS);
    Router gateway = stage.openBranchShards();
    catalog = stage.joinBranchShards(NodeKind.CATALOG);
    askUntil(new BranchRequests.KeepMirror(1, WAIT_MILLIS), BranchRequests.MirrorReport::seeded);
    production.cut(cut -> askAll(new BranchRequests.CreateAt(BRANCH, cut, NAME, cut, false)));
    askUntil(
        new BranchRequests.Await(BRANCH, 0, WAIT_MILLIS),
        report -> report.feeding() != BranchRequests.Feeding.AWAITING_CUT);
    askAll(new BranchRequests.Open(BRANCH));
    askAll(new ShardRequests.ReadMark(BRANCH));
    askUntil(new BranchRequests.Inspect(), report -> report.mirror().toCome() == null);
    DatabaseId found = gateway.ask(0, new BranchRequests.Resolve(NAME));
    new Statements(new ClusterClient(gateway, stage.scheduler()).database(found)).firstRow();
  }

  /** Feeds a few of production's writes. */
  void round() {
    long position = production.write();
    catalog.ask(0, new BranchRequests.Await(BRANCH, position, WAIT_MILLIS));
  }

  private <R> void askUntil(Request<R> request, Predicate<R> done) {
    long start = stage.scheduler().nanos();
    while (!askAll(request).stream().allMatch(done)) {
      Preconditions.checkState(
          stage.scheduler().nanos() - start < PATIENCE.toNanos(), "the branch did not start");
      stage.scheduler().sleep(PAUSE);
    }
  }

  private <R> List<R> askAll(Request<R> request) {
    return stage.scheduler().await(catalog.callAll(request, Router.PATIENCE));
  }
}
