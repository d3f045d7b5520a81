package io.anabranch.store.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import org.junit.jupiter.api.Test;

class ReasonTest {
  @Test
  void aLongMessageIsCutWhenItIsStoredAndWhenItIsRead() {
    record Uncut(SqlState state, String message) {}
    String message = "invalid: \"" + "\uD83D\uDE00".repeat(100_000) + "\"";
    SqlState state = SqlState.INVALID_TEXT_REPRESENTATION;

    Bytes stored = Reason.of(new SqlException(state, message));
    Reason read = Wire.decode(Reason.class, Wire.encode(Uncut.class, new Uncut(state, message)));

    assertThat(stored.length()).isLessThan(4_100);
    assertThat(read).isEqualTo(Wire.decode(Reason.class, stored));
    assertThat(read.message()).startsWith("invalid: ").endsWith("\uD83D\uDE00\"");
  }
}
