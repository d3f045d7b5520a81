package io.anabranch.model.type;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/** PostgreSQL's rules for how long a name is, and which names need quotes. */
public final class Identifiers {
  /** The longest name, in bytes of UTF-8. */
  public static final int MAX_BYTES = 63;

  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  private static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with
          """);

  /**
   * Words that may name a column, but that PostgreSQL quotes since they have syntax of their own.
   */
  private static final Set<String> SPECIAL =
      words(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar
          """);

  private Identifiers() {}

  /** Returns the name as SQL, quoted if it needs to be. */
  public static String quote(String name) {
    return quote(name, _ -> {});
  }

  /** Does the same for a text of any length, as {@link Texts#quote} does. */
  public static String quote(String name, LongConsumer willBuild) {
    boolean plain =
        PLAIN.matcher(name).matches() && !RESERVED.contains(name) && !SPECIAL.contains(name);
    return plain ? name : Texts.quote("\"", name, "\"", "\"", willBuild);
  }

  /** Cuts a name to at most that many bytes, between characters. */
  public static String clip(String name, int maxBytes) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    if (bytes.length <= maxBytes) {
      return name;
    }
    int end = maxBytes;
    while ((bytes[end] & 0xC0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, StandardCharsets.UTF_8);
  }

  /** Returns the words that cannot name a table or column unless quoted. */
  public static Set<String> reserved() {
    return RESERVED;
  }

  public static Set<String> words(String text) {
    return Set.of(text.strip().split("\\s+"));
  }
}
