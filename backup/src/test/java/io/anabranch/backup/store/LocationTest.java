package io.anabranch.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocationTest {
  @Test
  void aLocationIsShownAsItCanBeGivenAgain() {
    for (String text :
        List.of(
            "/mnt/backups",
            "s3://bucket/",
            "s3://bucket/a/b?region=eu-west-1&endpoint=http://127.0.0.1:9")) {
      assertThat(Location.parse(text)).hasToString(text);
    }
    assertThat(Location.parse("s3://bucket/a/")).isEqualTo(Location.parse("s3://bucket/a"));
    assertThat(Location.parse("/mnt/x/../backups/")).isEqualTo(Location.parse("/mnt/backups"));
  }

  @Test
  void aRefusalNeverRepeatsWhatMayBeAKey() {
    for (String text :
        List.of(
            "",
            "hush",
            "/a\0hush",
            "s3://",
            "s3://key:hush@bucket/a",
            "s3://bucket/../hush",
            "s3://bucket/a?secret=hush",
            "s3://bucket/a?endpoint=http://key:hush@127.0.0.1")) {
      assertThatThrownBy(() -> Location.parse(text))
          .isInstanceOf(SqlException.class)
          .hasMessageContaining("a location")
          .hasMessageNotContaining("hush");
    }
  }
}
