package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that one session takes from counters. */
public final class Draws {
  /** The values, and the key of the last counter, as they were at one point of a statement. */
  record Drawn(Map<Object, Long> values, @Nullable Object last) {}

  private final Session session;

  /** What currval gives, by the counter's id, or by its name while it has none. */
  private final Map<Object, Long> latest = new HashMap<>();

  /** What currval and lastval give in place of the latest, while a statement returns a row. */
  private @Nullable Drawn shown;

  /**
   * The next positions of the sequences that the open transaction creates, which no shard knows.
   */
  private final Map<String, Long> unissued = new HashMap<>();

  /** The highest values that were taken from them. */
  private final Map<String, Long> highestUnissued = new HashMap<>();

  /** The key of the counter that was drawn from last. */
  private @Nullable Object last;

  Draws(Session session) {
    this.session = session;
  }

  public long next(Counter counter) {
    long value;
    if (isUnissued(counter)) {
      value = counter.valueAt(Math.max(counter.floor(), nextUnissued(counter)));
      highestUnissued.put(counter.name(), value);
      unissued.put(counter.name(), counter.positionAfter(value, true));
    } else {
      value =
          session.services().counters().next(session.databaseId(), counter, session.cancellation());
    }
    return note(counter, value);
  }

  /**
   * Returns a counter as it is defined now, where a shard's refusal of a stale plan is not enough.
   * Shards let one go on if its transaction has a snapshot or has taken steps, and neither may hold
   * a sequence back.
   *
   * @param isLate whether the statement has waited for its client since it began
   */
  public Counter newest(Counter planned, boolean isLate) {
    boolean mayGoOn =
        isLate || session.isolation().transactionSchema() != null || session.work().mark() > 0;
    if (planned.isSequence() && mayGoOn) {
      return confirmed(planned);
    }
    if (isLate) {
      Counter now = confirmed(planned);
      if (now.range().start() != planned.range().start()
          || now.range().increment() != planned.range().increment()) {
        return now;
      }
    }
    if (planned.leastValue() <= 1
        || session.services().counters().isInUse(session.databaseId(), planned)) {
      return planned;
    }
    // A counter never goes back, so a first lease must not be at a start that has fallen since.
    Counter now = confirmed(planned);
    return now.leastValue() < planned.leastValue() ? now : planned;
  }

  /** Refuses to move a counter of a locked branch. */
  public void requireUnlocked(Counter counter) {
    if (!isUnissued(counter)) {
      session
          .services()
          .counters()
          .requireUnlocked(session.databaseId(), counter, session.cancellation());
    }
  }

  private Counter confirmed(Counter counter) {
    return counter.id() > PendingDdl.UNISSUED_IDS
        ? counter
        : Counter.find(
                session.databaseId(),
                counter.id(),
                session.work().withOwnTypes(session.confirmation().newest()))
            .orElse(counter);
  }

  private long nextUnissued(Counter counter) {
    long next = unissued.getOrDefault(counter.name(), 0L);
    Long highest = highestUnissued.get(counter.name());
    return highest == null ? next : Math.max(next, counter.stepAbove(highest));
  }

  /** Carries out setval. */
  public void skipTo(Counter counter, long value, boolean taken) {
    long position = counter.positionAfter(value, taken);
    if (isUnissued(counter)) {
      unissued.merge(counter.name(), position, Math::max);
      if (taken) {
        highestUnissued.merge(counter.name(), value, Math::max);
      }
    } else {
      session
          .services()
          .counters()
          .set(session.databaseId(), counter, position, taken, session.cancellation());
    }
    if (taken) {
      latest.put(keyOf(counter), value);
      if (shown != null) {
        shown.values().put(keyOf(counter), value);
      }
    }
  }

  public long current(Counter counter, String name) {
    return known(visible().values().get(keyOf(counter)), "currval of sequence \"" + name + "\"");
  }

  /** Carries out lastval, which ends with its sequence. */
  public long last(Schema schema) {
    Drawn visible = visible();
    boolean exists =
        switch (visible.last()) {
          case Long id -> Counter.find(session.databaseId(), id, schema).isPresent();
          case String name -> schema.find(Sequence.class, name).isPresent();
          case null, default -> false;
        };
    return known(exists ? visible.values().get(visible.last()) : null, "lastval");
  }

  Drawn visible() {
    return shown != null ? shown : new Drawn(latest, last);
  }

  /** Has currval and lastval go on from an earlier point, or with null, from the latest. */
  void show(@Nullable Drawn earlier) {
    shown = earlier;
  }

  /** Refuses a definition whose maximum the sequence has passed. */
  void requireWithinMaximum(Sequence sequence) {
    long highest =
        sequence.id() > PendingDdl.UNISSUED_IDS
            ? highestUnissued.getOrDefault(sequence.name(), -1L)
            : CounterReads.highest(session, sequence.id());
    if (highest > sequence.range().maximum()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "MAXVALUE (%d) cannot be less than the current value of sequence \"%s\" (%d)"
              .formatted(sequence.range().maximum(), sequence.name(), highest),
          "That is the end of the last block that a gateway took. A branch takes its blocks from the far end.",
          session.databaseId().equals(DatabaseId.PRODUCTION)
              ? null
              : "If this branch has drawn from the sequence, alter it on a new branch.");
    }
  }

  /** Carries out DISCARD SEQUENCES. */
  public void forget() {
    latest.clear();
    last = null;
  }

  long note(Counter counter, long value) {
    last = keyOf(counter);
    latest.put(last, value);
    if (shown != null) {
      shown.values().put(last, value);
      shown = new Drawn(shown.values(), last);
    }
    return value;
  }

  /** Returns whether a sequence that the open transaction creates has been drawn from or set. */
  boolean anyUnissued() {
    return !unissued.isEmpty();
  }

  /** Returns whether it is one of those sequences. */
  boolean awaitsIssue(Definition definition) {
    return definition instanceof Sequence && unissued.containsKey(definition.name());
  }

  /** Moves one of them on, now that the transaction's schema has its ids. */
  void issue(String name, Schema schema) {
    Counter counter =
        Counter.of(session.databaseId(), schema.find(Sequence.class, name).orElseThrow(), schema);
    session
        .services()
        .counters()
        .skipTo(
            session.databaseId(),
            counter,
            nextUnissued(counter),
            /* afterValue= */ latest.containsKey(name));
    carryOver(name, counter.id());
  }

  /** Keeps currval and lastval of a counter that has got its id. */
  void carryOver(Object provisionalKey, long id) {
    latest.computeIfAbsent(id, _ -> latest.get(provisionalKey));
    if (provisionalKey.equals(last)) {
      last = id;
    }
  }

  void ddlEnded() {
    unissued.clear();
    highestUnissued.clear();
    latest.keySet().removeIf(key -> !(key instanceof Long id) || id > PendingDdl.UNISSUED_IDS);
  }

  private static boolean isUnissued(Counter counter) {
    boolean unissued = counter.id() > PendingDdl.UNISSUED_IDS;
    if (unissued && !counter.isSequence()) {
      throw PendingDdl.mixed(
          "using the sequence of a serial or identity column in the transaction that creates it");
    }
    return unissued;
  }

  private static Object keyOf(Counter counter) {
    return counter.isSequence() && isUnissued(counter) ? counter.name() : (Object) counter.id();
  }

  private static long known(@Nullable Long value, String what) {
    if (value == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session");
    }
    return value;
  }
}
