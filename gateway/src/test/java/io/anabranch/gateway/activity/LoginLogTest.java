package io.anabranch.gateway.activity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.RecordLogins.Logins;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginLogTest {
  private Duration now = Duration.ZERO;
  private final List<Logins> reported = new ArrayList<>();
  private final LoginLog log =
      new LoginLog(new NodeId("gateway"), () -> now.toNanos(), () -> now.toMillis());

  private void pass(Duration time) {
    log.report(request -> reported.addAll(request.logins()));
    now = now.plus(time);
  }

  @Test
  void aStreamOfLoginsTakesFewEntriesWhichCountThemAll() {
    for (int i = 0; i < 500; i++) {
      log.note("app", "production", "10.0.0." + i % 50);
      pass(Duration.ofSeconds(1));
    }
    pass(Duration.ofHours(1));
    pass(Duration.ZERO);

    assertThat(reported).hasSize(10);
    assertThat(
            reported.stream()
                .map(Logins::detail)
                .mapToInt(
                    text -> text.startsWith("at") ? 1 : Integer.parseInt(text.split(" ", 2)[0]))
                .sum())
        .isEqualTo(500);
  }

  @Test
  void aLoginOutlastsAnOutageOfTheCatalogAndALaterOneIsReportedAtOnce() {
    log.note("ana", "production", "10.0.0.1");
    assertThatIllegalStateException()
        .isThrownBy(() ->
            log.report(_ -> {
              throw new IllegalStateException();
            }));
    pass(Duration.ofMinutes(1));
    pass(Duration.ZERO);
    log.note("ana", "production", "10.0.0.2");
    pass(Duration.ZERO);

    assertThat(reported)
        .extracting(Logins::detail)
        .containsExactly(
            "at 1970-01-01T00:00:00Z on gateway, from 10.0.0.1",
            "at 1970-01-01T00:01:00Z on gateway, from 10.0.0.2");
  }
}
