package io.anabranch.backup.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.archive.Index;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.protocol.Moment;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MomentQueueTest {
  @Test
  void aLongOutageLeavesEvenMomentsWithFewCopiesOfTheCounters() {
    var queue = new MomentQueue(null, null, null);
    List<Long> shards = Collections.nCopies(1000, 0L);
    for (long second = 1; second <= 3000; second++) {
      queue.add(
          new Moment(
              second,
              Instant.ofEpochSecond(second),
              0,
              shards,
              shards,
              shards,
              Map.of(7L, second),
              null),
          new BackupHost.Records(0, () -> Bytes.EMPTY));
    }
    List<MomentQueue.Entry> waiting = queue.waiting();
    assertThat(waiting).hasSizeLessThanOrEqualTo(400);
    assertThat(waiting.stream().map(MomentQueue.Entry::counters).distinct()).hasSizeLessThan(6);
    long before = 0;
    for (MomentQueue.Entry entry : waiting) {
      long second = entry.moment().stamp();
      assertThat(second - before).isBetween(1L, 8L);
      assertThat(Wire.decode(Index.Counters.class, entry.counters()).byId().get(7L))
          .isGreaterThanOrEqualTo(second);
      before = second;
    }
  }
}
