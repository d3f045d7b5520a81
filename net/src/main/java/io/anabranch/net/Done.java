package io.anabranch.net;

/** The answer to a request that has nothing to report. */
public record Done() {
  public static final Done DONE = new Done();
}
