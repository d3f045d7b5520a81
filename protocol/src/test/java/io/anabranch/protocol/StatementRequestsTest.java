package io.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SqlSubject;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Environment;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Reply;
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

  /** A node of version 6 cannot read them. */
  @Test
  void anErrorLeavesItsObjectsBehindUntilTheUpgradeIsFinished() {
    var subject = new SqlSubject("public", "t", null, null, "t_pkey");
    var error = new SqlException(SqlState.UNIQUE_VIOLATION, "taken", null, null, subject);
    assertThat(Reply.Failed.of(error).subject()).isNull();
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(7), _ -> {}).install();
    try {
      assertThat(Reply.Failed.of(error).error().subject()).isEqualTo(subject);
    } finally {
      VersionGate.unsaved(Release.VERSIONS).install();
    }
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
