package io.anabranch.checker.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * Threads that each repeat one step until the crew is closed. A step that throws is a breakdown.
 */
public final class Crew implements AutoCloseable {
  private final History history;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closing;
  private volatile boolean broken;

  public Crew(History history) {
    this.history = history;
  }

  public void repeat(String name, long pauseMillis, Runnable step, Runnable atEnd) {
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(() -> {
              try {
                while (!closing) {
                  step.run();
                  Patience.sleep(pauseMillis);
                }
                atEnd.run();
              } catch (RuntimeException e) {
                broken = true;
                history.add(new Event.Breakdown(Span.now(), name + ": " + e));
              }
            }));
  }

  boolean isBroken() {
    return broken;
  }

  @Override
  public void close() {
    closing = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
