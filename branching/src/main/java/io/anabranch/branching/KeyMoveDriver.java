package io.anabranch.branching;

import io.anabranch.base.Loop;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;

/**
 * Logs the slices in which hidden keys move, one at a time, for one term of a leader. It belongs to
 * the loop.
 */
final class KeyMoveDriver {
  private static final Duration PERIOD = Duration.ofMillis(20);

  private final MirrorHost host;
  private boolean busy;
  private boolean stopped;

  KeyMoveDriver(MirrorHost host) {
    this.host = host;
  }

  void stateChanged() {
    if (busy || stopped || host.data().branches().noneMatch(KeyMoveDriver::movesKeys)) {
      return;
    }
    busy = true;
    Loop loop = host.shard().loop();
    host.data().entries().stream()
        .filter(entry -> entry.branch() != null && isDue(entry.id(), entry.branch()))
        .findFirst()
        .ifPresentOrElse(
            entry -> {
              var _ =
                  host.shard()
                      .propose(new MirrorCommand.MoveKeys(entry.id()).encode())
                      .whenComplete((_, failure) ->
                          loop.schedule(failure == null ? Duration.ZERO : PERIOD, this::goOn));
            },
            () -> loop.schedule(PERIOD, this::goOn));
  }

  void stop() {
    stopped = true;
  }

  private void goOn() {
    busy = false;
    stateChanged();
  }

  private static boolean movesKeys(Branch branch) {
    return branch.movesKeys() || branch.isHeldForKeys();
  }

  /** A key is right for the moment at which it moves, so that comes last, just before the swap. */
  private boolean isDue(DatabaseId id, Branch branch) {
    MirrorData data = host.data();
    return movesKeys(branch)
        && !data.lost().mirror()
        && data.isWhole()
        && branch.tablesWithMovedKeys().stream()
            .noneMatch(table -> host.shard().isCommitting(id, table))
        && branch.switchTrees().stream().allMatch(data.store()::isComplete);
  }
}
