package io.anabranch.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node only logs a rehearsal's failure, so this is where one shows. */
@Timeout(120)
class GatewayRehearsalTest {
  @Test
  void everyWriteIsAnsweredAndLeavesNoMetric(@TempDir Path folder) throws SQLException {
    assertThat(GatewayRehearsal.play(null, folder)).isEqualTo(1540);
    assertThat(Metrics.globalRegistry.getMeters())
        .noneMatch(meter -> meter.getId().getName().startsWith("anabranch.gateway"));
  }
}
