package io.anabranch.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.tcp.ClientPorts;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node only logs a rehearsal's failure, so this is where one shows. */
@Timeout(120)
class GatewayRehearsalTest {
  @Test
  void everyWriteIsAnsweredAndLeavesNoMetric(@TempDir Path folder) throws SQLException {
    assertThat(new GatewayRehearsal(Duration.ofHours(1)).play(ClientPorts.apart(), null, folder))
        .isEqualTo(1540);
    assertThat(Metrics.globalRegistry.getMeters())
        .noneMatch(meter -> meter.getId().getName().startsWith("anabranch.gateway"));
  }

  @Test
  void itEndsWhenItsTimeIsUp(@TempDir Path folder) throws Exception {
    assertThat(new GatewayRehearsal(Duration.ZERO).play(ClientPorts.apart(), null, folder))
        .isZero();
  }
}
