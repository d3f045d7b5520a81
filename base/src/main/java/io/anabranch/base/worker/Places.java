package io.anabranch.base.worker;

import io.anabranch.base.budget.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Limits how many tasks run at once in one JVM, and says which is next. Any thread. */
final class Places {
  private static final Comparator<Place> URGENCY =
      Comparator.comparing(Place::rank).thenComparing(place -> !place.isShort);

  /** After so long, one task of each priority goes as if it were awaited, so that none starves. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final int MOST = 16;

  private final int count;
  private final LongSupplier clock;
  private final BooleanSupplier hasRoom;
  private final BooleanSupplier givesWay;
  private final Predicate<Priority> deferred;
  private final List<Place> waiting = new ArrayList<>();
  private final List<Place> taken = new ArrayList<>();

  /**
   * Makes so many places. Two more tasks may run, since a long and a short one that are awaited
   * never wait for tasks of another kind.
   *
   * @param hasRoom whether a task may start that nobody waits for
   * @param givesWay whether only those two may start
   * @param deferred whether long tasks of a priority wait for work above it, however long they have
   */
  Places(
      int count,
      LongSupplier clock,
      BooleanSupplier hasRoom,
      BooleanSupplier givesWay,
      Predicate<Priority> deferred) {
    this.deferred = deferred;
    this.count = count;
    this.clock = clock;
    this.hasRoom = hasRoom;
    this.givesWay = givesWay;
  }

  /** Makes places that only their number limits. */
  static Places unguarded(int count) {
    return new Places(count, System::nanoTime, () -> true, () -> false, _ -> false);
  }

  /** One more than the processors works while another waits for the disk. */
  static int countFor(int processors) {
    return Math.min(processors + 1, MOST);
  }

  synchronized Place queue(Supplier<Priority> priority, boolean isShort) {
    var place = new Place(priority, isShort);
    waiting.add(place);
    return place;
  }

  /** One task's place, first in the queue and then among those that run. */
  final class Place implements AutoCloseable {
    private final Supplier<Priority> priority;
    private final boolean isShort;
    private final long queuedAt = clock.getAsLong();

    private Place(Supplier<Priority> priority, boolean isShort) {
      this.priority = priority;
      this.isShort = isShort;
    }

    /** Waits until the task may run, or the check throws. */
    void await(Runnable requireWanted) {
      synchronized (Places.this) {
        try {
          while (!tryTake()) {
            requireWanted.run();
            Places.this.wait(BETWEEN_LOOKS.toMillis());
          }
        } catch (InterruptedException _) {
          throw new CancellationException();
        }
      }
    }

    boolean tryTake() {
      synchronized (Places.this) {
        boolean next =
            fits() && waiting.stream().filter(Place::fits).min(URGENCY).equals(Optional.of(this));
        if (next) {
          waiting.remove(this);
          taken.add(this);
          Places.this.notifyAll();
        }
        return next;
      }
    }

    private Priority rank() {
      boolean starves =
          clock.getAsLong() - queuedAt > PATIENCE_NANOS
              && taken.stream().noneMatch(other -> other.priority.get() == priority.get());
      return starves ? Priority.AWAITED : priority.get();
    }

    private boolean isAwaited() {
      return priority.get() == Priority.AWAITED;
    }

    private boolean fits() {
      if (isAwaited()
          && taken.stream().noneMatch(other -> other.isAwaited() && other.isShort == isShort)) {
        return true;
      }
      return taken.size() < count
          && !givesWay.getAsBoolean()
          && (isShort || !deferred.test(priority.get()))
          && (isShort || rank() == Priority.AWAITED || hasRoom.getAsBoolean());
    }

    @Override
    public void close() {
      synchronized (Places.this) {
        waiting.remove(this);
        taken.remove(this);
        Places.this.notifyAll();
      }
    }
  }
}
