package io.anabranch.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that could be read in two ways is refused, in the caller's own terms. */
class JsonTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"pause": true} | there is no field "pause"
          {"paused": "yes"} | the field "paused" cannot take that value
          {"expires_in_seconds": 1.5} | the field "expires_in_seconds" cannot take that value
          {"paused": true, "paused": false} | Duplicate field 'paused'
          [] | it must be one JSON object
          null | it must be one JSON object
          {} {} | it must be one JSON object
          """)
  void aMistakeIsNamed(String body, String reason) {
    assertThatThrownBy(() -> Json.readRequest(Messages.CreateBranch.class, body))
        .isInstanceOf(ApiException.class)
        .hasMessageEndingWith(reason);
  }

  @Test
  void aNumberIsNoRole() {
    assertThatThrownBy(() -> Json.readRequest(Messages.Roles.class, "{\"roles\": [0]}"))
        .hasMessageEndingWith("the field \"roles\" cannot take that value");
  }
}
