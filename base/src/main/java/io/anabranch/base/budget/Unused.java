package io.anabranch.base.budget;

/**
 * The shares of the processors' time that a thread of normal priority did not use.
 *
 * @param idle nothing wanted to
 * @param yielding only threads of low priority ran, such as a worker's
 */
public record Unused(double idle, double yielding) {
  public static final Unused ALL_IDLE = new Unused(1, 0);
}
