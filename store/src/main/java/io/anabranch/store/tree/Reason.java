package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.type.Texts;

/** Why a row is a misfit, as stored. */
public record Reason(SqlState state, String message) {
  /** A message may quote a whole value, and listings hold many messages. */
  public Reason {
    message = Texts.abridge(message);
  }

  public static final Bytes DUPLICATE =
      encode(SqlState.UNIQUE_VIOLATION, "another row has the same value");
  public static final Bytes FALSE_RULE = encode(SqlState.CHECK_VIOLATION, "the condition is false");

  public static Bytes of(SqlException failure) {
    return encode(failure.state(), failure.getMessage());
  }

  private static Bytes encode(SqlState state, String message) {
    return Wire.encode(Reason.class, new Reason(state, message));
  }
}
