package io.anabranch.catalog.moves;

import io.anabranch.base.Scheduler;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Logs in the layout what a node with an empty or old folder must know: that production has been
 * founded, and which machines have been replaced.
 */
public record Registrar(
    Layouts layouts,
    Transport transport,
    Scheduler scheduler,
    BooleanSupplier productionHasAnswered) {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** Waits a moment, and takes one look. */
  public void look() {
    scheduler.sleep(INTERVAL);
    if (amended(layouts.latest()).isPresent()) {
      // A catalog that was put back would otherwise give a second layout an epoch that is taken.
      layouts.catchUp();
      layouts.amend(this::amended);
    }
  }

  private Optional<ClusterLayout> amended(ClusterLayout layout) {
    List<Machine> machines = layout.withReplacements(transport::addressOf).machines();
    if (!machines.equals(layout.machines())) {
      return Optional.of(layout.next(machines, layout.shards()));
    }
    return layout.founded() == null && productionHasAnswered.getAsBoolean()
        ? Optional.of(layout.nextAsFounded())
        : Optional.empty();
  }
}
