package io.anabranch.base;

import io.anabranch.base.version.VersionGate;
import org.jspecify.annotations.Nullable;

/** The objects that an error is about, which PostgreSQL's protocol names in fields of their own. */
public record SqlSubject(
    String schema,
    @Nullable String table,
    @Nullable String column,
    @Nullable String dataType,
    @Nullable String constraint) {
  private static final int FIRST_VERSION = 7;

  /** Returns a subject to send to another node or to store, or null while some cannot read one. */
  public static @Nullable SqlSubject ifAllowed(@Nullable SqlSubject subject) {
    return VersionGate.allows(FIRST_VERSION) ? subject : null;
  }
}
