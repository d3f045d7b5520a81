package io.anabranch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.bench.cycle.Timeline.Phase;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.workload.LatencyLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The logs of several machines add up into one report. */
class PhaseReportTest {
  @Test
  void addsUpMachinesAndCountsAnErrorAsAStall(@TempDir Path folder) throws IOException {
    long start = System.currentTimeMillis();
    List<Path> logs = List.of(folder.resolve("0.hlog"), folder.resolve("1.hlog"));
    try (LatencyLog first = new LatencyLog(logs.get(0));
        LatencyLog second = new LatencyLog(logs.get(1))) {
      first.series(LatencyLog.Kind.WRITE).record(100_000);
      second.series(LatencyLog.Kind.WRITE).record(100_000);
      second.series(LatencyLog.Kind.WRITE).recordError(100_000, "refused");
    }
    long end = System.currentTimeMillis() + 10;
    List<PhaseReport> phases =
        PhaseReport.of(
            List.of(
                new Phase("idle", Role.BASELINE, start - 10, end, 0),
                new Phase("later", Role.CYCLE, end, end + 1000, 0)),
            logs);
    assertThat(phases).extracting(phase -> phase.writes().count()).containsExactly(3L, 0L);
    assertThat(phases.getFirst().writes().p50Ms()).isEqualTo(0.1);
    assertThat(phases.getFirst().writes().maxMs()).isGreaterThanOrEqualTo(1000);
    assertThat(phases.getFirst().errors()).isEqualTo(1);
  }
}
