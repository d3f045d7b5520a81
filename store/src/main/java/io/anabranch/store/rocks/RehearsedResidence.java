package io.anabranch.store.rocks;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns cold and warm by turns, and while cold lets some reads miss. A small store then runs the
 * code of a large one too, and the compiler takes neither way for rare.
 */
public final class RehearsedResidence implements Residence {
  private static final int QUESTIONS_OF_A_TURN = 1000;

  /** It shares no factor with the few reads that a statement has. */
  private static final int READS_FOR_EACH_MISS = 7;

  private final AtomicInteger questions = new AtomicInteger();
  private final AtomicInteger reads = new AtomicInteger();

  @Override
  public boolean isCold() {
    return questions.getAndIncrement() / QUESTIONS_OF_A_TURN % 2 == 0;
  }

  @Override
  public boolean lacks(Miss.Read read) {
    return read.family() >= Space.SHARED_FAMILY
        && reads.getAndIncrement() % READS_FOR_EACH_MISS == 0;
  }
}
