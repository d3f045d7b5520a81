package io.anabranch.simulation.story.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Every value is a whole number, which a text column holds as digits. */
public enum Type {
  SMALLINT(Short.MAX_VALUE),
  INT(Integer.MAX_VALUE),
  BIGINT(Long.MAX_VALUE),
  TEXT(Long.MAX_VALUE);

  private final long largest;

  Type(long largest) {
    this.largest = largest;
  }

  boolean holds(@Nullable Long value) {
    return value == null || value <= largest;
  }

  boolean widensTo(Type other) {
    return other != TEXT && other.largest > largest;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
