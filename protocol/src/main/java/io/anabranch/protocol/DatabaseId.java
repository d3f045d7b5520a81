package io.anabranch.protocol;

/** Production, or one branch. A branch's id is never used again. */
public record DatabaseId(long value) {
  public static final DatabaseId PRODUCTION = new DatabaseId(0);
}
