package io.anabranch.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RedactionTest {
  @Test
  void aQuotedValueIsCutFromEveryTextButSql() {
    String text = "Rows stay behind." + Redaction.FILL + "'secret'";
    assertThat(Redaction.of(Map.of("reason", text, "notes", List.of(text))).toString())
        .doesNotContain("secret");
    assertThat(Redaction.of(Map.of("sql", text)).toString()).contains("secret");
  }
}
