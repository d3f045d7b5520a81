package io.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementRequestsTest {
  @Test
  void theShardsOfANodeHoldOneCopyOfALargePlan() {
    assertThat(withLargePlan().plan()).isSameAs(withLargePlan().plan());
  }

  private static Statement withLargePlan() {
    return new Statement(
        DatabaseId.PRODUCTION, 0, Bytes.wrap(new byte[1 << 20]), null, null, List.of());
  }
}
