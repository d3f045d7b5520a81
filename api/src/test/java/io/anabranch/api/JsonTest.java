package io.anabranch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
          {"expires_in_seconds": ""} | the field "expires_in_seconds" cannot take that value
          {"paused": " "} | the field "paused" cannot take that value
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

  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\" \"", "\"null\"", "null", "[]", "false"})
  void anUnsetVariableNamesNoDiffAndNoMerge(String value) {
    assertThatThrownBy(
            () -> Json.readRequest(Messages.Approve.class, "{\"revision\": " + value + "}"))
        .hasMessageEndingWith("the field \"revision\" cannot take that value");
    for (Class<?> type :
        List.of(Messages.Target.class, Messages.Apply.class, Messages.Revert.class)) {
      assertThatThrownBy(() -> Json.readRequest(type, "{\"id\": " + value + "}"))
          .hasMessageEndingWith("the field \"id\" cannot take that value");
    }
  }

  @Test
  void aRevisionMayBeQuotedOrLeftOut() {
    assertThat(Json.readRequest(Messages.Approve.class, "{\"revision\": \"7\"}").revision())
        .isEqualTo(7);
    assertThat(Json.readRequest(Messages.Approve.class, "{}").revision()).isNull();
  }
}
