package io.anabranch.base;

import java.time.Duration;

/**
 * The speed of background work that should use only the processor time that writes leave over. It
 * starts at nothing, rises in proportion to the spare processors, and halves when there are none.
 * So a large idle machine gives full speed at the first step, and a small busy one never does.
 */
public final class SpareRate {
  /** How often to adjust. The kernel counts in hundredths of a second, so less would be noise. */
  public static final Duration STEP = Duration.ofMillis(200);

  /** A step takes only a part of the room, since the work's cost is a guess. */
  private static final double PART_OF_ROOM = 0.25;

  private final double perProcessor;
  private double rate;

  /** Takes about the bytes a second at which the work fills one slow processor. */
  public SpareRate(long bytesPerProcessorSecond) {
    perProcessor = (double) bytesPerProcessorSecond;
  }

  /**
   * Takes one step, and returns bytes a second.
   *
   * @param spareProcessors from {@link Scheduler#spareProcessors}
   * @param least what the work gets in any case, since the load may be someone else's
   */
  public long adjust(double spareProcessors, long least) {
    // While the disk or the network is the limit, the rate climbs far above what is used.
    rate =
        spareProcessors > 0
            ? rate + spareProcessors * perProcessor * PART_OF_ROOM
            : Math.min(rate, perProcessor) / 2;
    return Math.max(least, (long) rate);
  }
}
