package io.anabranch.model.schema;

import org.jspecify.annotations.Nullable;

/**
 * An object of a schema that stores no rows, and that shards only carry. It is never an enum, whose
 * values decide the bytes of rows.
 */
public sealed interface Definition permits Domain, Sequence, View {
  long id();

  /** Returns its schema, or null for public. */
  @Nullable String namespace();

  String name();

  /** Returns its word in SQL and in messages, such as {@code sequence}. */
  String kind();

  /** Returns whether its name is among those of tables and indexes, and not of types. */
  boolean isRelation();

  Definition withId(long newId);

  Definition withName(String newName);
}
