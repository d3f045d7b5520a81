package io.anabranch.simulation.story.model;

/** A step makes no sense in a state, or the model cannot tell its result. It is then left out. */
public final class Unmodelled extends RuntimeException {
  Unmodelled(String what) {
    super(what, null, false, false);
  }

  public static void when(boolean condition, String what) {
    if (condition) {
      throw new Unmodelled(what);
    }
  }

  static <T> T ifNull(T value, String what) {
    when(value == null, what);
    return value;
  }
}
