package io.anabranch.backup.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.archive.LogEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunTest {
  @Test
  void anotherLogOfTheSameLengthIsAGap() {
    var run = new Run(1, null, null, null, List.of(new LogEnd(7, 100L)), null);

    assertThat(run.saveLog(0, List.of(new LogEnd(7, 100L)))).isEmpty();
    assertThat(run.saveLog(0, List.of(new LogEnd(7, 200L))))
        .contains("shard 0 has lost writes that the backup holds");
  }
}
