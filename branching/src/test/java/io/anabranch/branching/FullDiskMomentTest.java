package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads would wait for an entry that a full store cannot apply. */
class FullDiskMomentTest {
  @Test
  void aMomentIsLoggedOnlyIfThereIsRoom(@TempDir Path folder) {
    List<Long> zero = List.of(0L);
    var moment = new Moment(1, Instant.ofEpochSecond(1), 0, zero, zero, zero, Map.of(), null);
    var find = new MomentRequests.Find(moment.time());
    try (var pair = new ShardPair(folder)) {
      pair.production.full = true;
      pair.askProduction(new MomentRequests.Keep(moment));
      assertThat(pair.askProduction(find).moment()).isNull();

      pair.production.full = false;
      pair.askProduction(new MomentRequests.Keep(moment));
      assertThat(pair.askProduction(find).moment()).isEqualTo(moment);
    }
  }
}
