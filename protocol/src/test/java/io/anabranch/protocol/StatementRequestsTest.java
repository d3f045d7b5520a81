package io.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementRequestsTest {
  @Test
  void theShardsOfANodeHoldOneCopyOfALargePlan() {
    assertThat(withLargePlan().plan()).isSameAs(withLargePlan().plan());
  }

  @Test
  void theyHoldOneCopyOfLongParametersToo() {
    assertThat(withLargePlan().arguments().parameters().row())
        .isSameAs(withLargePlan().arguments().parameters().row());
  }

  private static Statement withLargePlan() {
    var arguments =
        new Arguments(
            new Tuple(Bytes.wrap(new byte[2 << 20])),
            Environment.DEFAULT,
            List.of(),
            List.of(),
            List.of(),
            Arguments.NO_LIMIT,
            null,
            Arguments.PAGE_BYTES);
    return new Statement(
        DatabaseId.PRODUCTION, 0, Bytes.wrap(new byte[1 << 20]), arguments, null, List.of());
  }
}
