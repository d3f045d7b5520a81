package io.anabranch.protocol;

import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import java.util.List;

/**
 * A row that does not fit a schema.
 *
 * @param key the row's production key, in key order
 */
public record Misfit(String table, List<KeyPart> key, SqlState state, String reason) {
  public Misfit {
    reason = Texts.abridge(reason);
  }

  /** One key column, and its value as PostgreSQL prints it. */
  public record KeyPart(String column, Type type, String text) {
    public KeyPart {
      text = Texts.abridge(text);
    }
  }

  /** How many misfits there are, and the first of them. */
  public record Listing(long count, List<Misfit> first) {
    public static final Listing NONE = new Listing(0, List.of());
    private static final int BYTES_OF_AN_OBJECT = 100;

    /** Keeps the rows up to the one that reaches a size. */
    public Listing within(int bytes) {
      int kept = 0;
      for (long size = 0; kept < first.size() && size < bytes; kept++) {
        size += BYTES_OF_AN_OBJECT + Wire.encode(Misfit.class, first.get(kept)).length();
      }
      return new Listing(count, List.copyOf(first.subList(0, kept)));
    }
  }
}
