package io.anabranch.importer;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A part of the source's schema that production gains and loses by one statement.
 *
 * @param name with its schema or table, and quoted
 * @param table the one that it is or belongs to, or empty
 * @param version changes when it must be made anew. It tells one that was dropped and added again
 */
record Item(Kind kind, String name, String table, String version, String create, String drop) {
  private static final Pattern QUALIFIER = Pattern.compile("\\G(?:(?:\"[^\"]*\")+|[^.\"]+)\\.");

  /** In the order of their creation. */
  enum Kind {
    SCHEMA,
    TYPE,
    SEQUENCE,
    TABLE,
    NOT_NULL,
    IDENTITY,
    DEFAULT,
    OWNERSHIP,
    COMMENT,
    CHECK,
    INDEX,
    VIEW,
    FOREIGN_KEY;

    String words() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  String id() {
    return id(kind, name);
  }

  static String id(Kind kind, String name) {
    return kind.words() + " " + name;
  }

  /** Returns the last part of its name, without quotes. */
  String bareName() {
    return QUALIFIER.matcher(name).replaceAll("").replaceAll("^\"|\"$", "").replace("\"\"", "\"");
  }

  String signature() {
    return Hashing.sha256().hashString(version, StandardCharsets.UTF_8).toString().substring(32);
  }
}
