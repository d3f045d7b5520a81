package io.anabranch.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PatientReadsTest {
  private final PatientReads reads = new PatientReads(new SystemScheduler(), () -> {});

  @Test
  void aFailureOfTheStoreIsRepeatedAndDamageIsNot() {
    assertThat(reads.read(failingTwiceWith(SqlState.IO_ERROR))).isEqualTo(3);
    assertThatThrownBy(() -> reads.read(failingTwiceWith(SqlState.DATA_CORRUPTED)))
        .hasMessage("try 1");
  }

  private static Supplier<Integer> failingTwiceWith(SqlState state) {
    var tries = new AtomicInteger();
    return () -> {
      if (tries.incrementAndGet() <= 2) {
        throw new SqlException(state, "try " + tries);
      }
      return tries.get();
    };
  }
}
