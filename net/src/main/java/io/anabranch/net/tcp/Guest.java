package io.anabranch.net.tcp;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread that goes on in place, when a {@link Host} completes the future that it waits
 * for. At all other times it runs on the JDK's carriers. That includes every wait for a lock, since
 * the host may need the same lock before it gets to its guests.
 *
 * <p>The host carries everybody's messages, so a guest must {@link #stepAside} before long work.
 */
public final class Guest {
  /** A guest that takes longer without stepping aside stays away for many times as long. */
  private static final long LONG_TURN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int TURNS_AWAY = 100;

  /** Decoding or printing so much takes up to a few milliseconds. */
  private static final int MOST_BYTES_ON_HOST = 32 << 10;

  private static final ThreadLocal<Guest> CURRENT = new ThreadLocal<>();

  private final Thread thread;

  /** How the JDK resumes this thread. Those that it starts come to the same executor. */
  private @Nullable Runnable resumption;

  private long expectedBytes;
  private volatile boolean aside = true;
  private volatile long backAtNanos = System.nanoTime();

  private Guest(String name, Runnable task) {
    thread =
        Jdk.builder(this::schedule)
            .name(name)
            .unstarted(() -> {
              CURRENT.set(this);
              task.run();
            });
  }

  /** Fails unless this JVM has opened {@code java.lang}, as a gateway's options do. */
  public static void requirePossible() {
    var _ = Jdk.builder(Jdk.CARRIERS);
  }

  /** Starts a guest, which has stepped aside. */
  public static void start(String name, Runnable task) {
    new Guest(name, task).thread.start();
  }

  /** Lets others run. A guest also keeps off its hosts from now until it {@link #comeBack}. */
  @SuppressWarnings("ThreadPriorityCheck")
  public static void stepAside() {
    Guest guest = CURRENT.get();
    if (guest != null) {
      guest.aside = true;
    }
    Thread.yield();
  }

  /** Says that so many bytes are about to be worked on, and steps aside once they are many. */
  public static void expect(long bytes) {
    Guest guest = CURRENT.get();
    if (guest != null && !guest.aside && (guest.expectedBytes += bytes) > MOST_BYTES_ON_HOST) {
      stepAside();
    }
  }

  /** Says that the long work is over. */
  public static void comeBack() {
    Guest guest = CURRENT.get();
    if (guest != null) {
      guest.aside = false;
      guest.expectedBytes = 0;
    }
  }

  private void schedule(Runnable turn) {
    if (resumption == null) {
      resumption = turn;
    }
    Host host = Host.current();
    if (host != null
        && !aside
        && turn.equals(resumption)
        && LockSupport.getBlocker(thread) instanceof CompletableFuture.AsynchronousCompletionTask) {
      host.admit(this);
    } else {
      Jdk.CARRIERS.execute(turn);
    }
  }

  /** Runs it on the calling thread until its next wait, and returns the time by then. */
  long resumeHere(long nowNanos) {
    if (nowNanos - backAtNanos < 0) {
      resumeElsewhere();
      return nowNanos;
    }
    resumption().run();
    long end = System.nanoTime();
    if (end - nowNanos > LONG_TURN_NANOS) {
      backAtNanos = end + (end - nowNanos) * TURNS_AWAY;
    }
    return end;
  }

  void resumeElsewhere() {
    Jdk.CARRIERS.execute(resumption());
  }

  private Runnable resumption() {
    return Objects.requireNonNull(resumption);
  }

  /** JDK 25 can give a virtual thread another scheduler, but does not export that. */
  private static final class Jdk {
    static final Executor CARRIERS;
    private static final Constructor<?> BUILDER;

    static {
      try {
        Method carriers =
            Class.forName("java.lang.VirtualThread").getDeclaredMethod("defaultScheduler");
        carriers.setAccessible(true);
        CARRIERS = (Executor) carriers.invoke(null);
        BUILDER =
            Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                .getDeclaredConstructor(Executor.class);
        BUILDER.setAccessible(true);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("this needs JDK 25", e);
      }
    }

    static Thread.Builder builder(Executor scheduler) {
      try {
        return (Thread.Builder) BUILDER.newInstance(scheduler);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("this needs JDK 25", e);
      }
    }
  }
}
