package io.anabranch.sql.parse;

import io.anabranch.model.type.Identifiers;
import java.util.Set;

/** PostgreSQL's rules for the names of tables, columns and the like. */
public final class Names {
  /** The longest name, in bytes of UTF-8. Longer ones are cut. */
  public static final int MAX_BYTES = Identifiers.MAX_BYTES;

  private Names() {}

  /** Returns the name as SQL, quoted if it needs to be. */
  public static String quote(String name) {
    return Identifiers.quote(name);
  }

  /** Cuts a name to at most that many bytes, between characters. */
  public static String clip(String name, int maxBytes) {
    return Identifiers.clip(name, maxBytes);
  }

  /** Returns the words that cannot name a table or column unless quoted. */
  public static Set<String> reserved() {
    return Identifiers.reserved();
  }

  static boolean isReserved(String word) {
    return reserved().contains(word);
  }

  static Set<String> words(String text) {
    return Identifiers.words(text);
  }
}
