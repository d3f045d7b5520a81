package io.anabranch.catalog.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SystemScheduler;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Merge;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.protocol.control.TrafficRequests.Checked;
import io.anabranch.protocol.control.TrafficRequests.Counted;
import io.anabranch.protocol.control.TrafficRequests.Found;
import io.anabranch.protocol.control.TrafficRequests.Harm;
import io.anabranch.protocol.control.TrafficRequests.Totals;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final Found LIVE =
      new Found(
          Harm.BREAKS, true, "gone", new Counted("app", "SELECT", Totals.NONE), Duration.ZERO);

  @AutoClose("shutDown")
  private final SystemScheduler scheduler = new SystemScheduler();

  private int questions;

  @BeforeAll
  static void finishUpgrade() {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(TrafficRequests.VERSION), _ -> {})
        .install();
  }

  @AfterAll
  static void forgetUpgrade() {
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  @Test
  void aGatewayThatPausesStillHoldsTheSwap() {
    Traffic.Clearance clearance = atSwapAfterSilences(2);
    assertThat(clearance.hold()).isNotNull();
    assertThat(clearance.silent()).isEmpty();
  }

  @Test
  void aGatewayThatStaysSilentIsNamedAndHoldsNothing() {
    assertThat(atSwapAfterSilences(Integer.MAX_VALUE))
        .isEqualTo(new Traffic.Clearance(null, List.of("gateway")));
    assertThat(questions).isEqualTo(3);
  }

  @Test
  void aGatewayThatFallsSilentHalfWayIsNamed() {
    var partial = new Checked(List.of(), 0, 0, 0, 1);
    assertThat(atSwap(() -> questions++ == 0 ? Optional.of(partial) : Optional.empty()).silent())
        .containsExactly("gateway");
  }

  private Traffic.Clearance atSwapAfterSilences(int silences) {
    var answer = new Checked(List.of(LIVE), 0, 0, 0, 0);
    return atSwap(() -> questions++ < silences ? Optional.empty() : Optional.of(answer));
  }

  private Traffic.Clearance atSwap(Supplier<Optional<Checked>> gateway) {
    var traffic = new Traffic((_, _) -> Map.of(GATEWAY, gateway.get()), scheduler);
    var context = new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
    return traffic.atSwap(
        Schema.EMPTY,
        SchemaEditor.apply(Schema.EMPTY, "CREATE TABLE t (id int PRIMARY KEY)", context).change(),
        new Merge(
            1,
            new DatabaseId(1),
            "b",
            1,
            Merge.Proposal.NONE,
            new Merge.Signatures(new Act("admin", Instant.EPOCH), null),
            Merge.Standing.REQUESTED,
            null,
            null,
            null));
  }
}
