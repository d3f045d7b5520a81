package io.anabranch.base.budget;

/**
 * The shares of the processors' time in which nothing on this machine ran.
 *
 * @param idle nothing wanted to
 * @param stolen something did, but the host of this virtual machine ran another
 */
public record Unused(double idle, double stolen) {
  public static final Unused ALL_IDLE = new Unused(1, 0);
}
