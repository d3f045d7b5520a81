package io.anabranch.node.warm;

import com.google.common.base.Preconditions;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import java.util.List;

/** Plays the catalog's part in the schema switches of a stage's database. */
record Switcher(Router router, Scheduler scheduler, DatabaseId database) {
  private static final long ATTEMPT = 1;
  private static final int WATCH_MILLIS = 1000;
  private static final int MOST_WATCHES = 20;

  void arm(long switchId, SwitchPlan plan) {
    askAll(new SwitchRequests.Begin(database, switchId, plan));
    var watch = new SwitchRequests.Watch(database, switchId, WATCH_MILLIS);
    for (int watches = 1;
        askAll(watch).stream().anyMatch(shard -> shard.phase() != Phase.READY);
        watches++) {
      Preconditions.checkState(watches < MOST_WATCHES, "the build did not end");
    }
    askAll(new SwitchRequests.Arm(database, switchId, ATTEMPT, 0));
  }

  void swap(long switchId) {
    Outcome outcome =
        router.ask(
            SwitchRequests.DECISION_SHARD,
            new SwitchRequests.Decide(database, switchId, ATTEMPT, Outcome.COMMIT));
    askAll(new SwitchRequests.Finish(database, switchId, ATTEMPT, outcome));
  }

  <R> List<R> askAll(Request<R> request) {
    return scheduler.await(router.callAll(request, Router.PATIENCE));
  }
}
