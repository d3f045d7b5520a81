package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import java.math.BigDecimal;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work of expressions, and the values that they hold while they compute others, so that
 * both can be bounded. A step is about the work on one character. It is for one thread.
 *
 * <p>An index or an {@link Expr.Bounded} must fail on the same rows for ever (see {@link
 * Revisions}), so what it counts, and its limits, must not change.
 */
public final class Steps {
  private static final long MOST_FOR_A_ROW = 1_000_000_000;
  private static final long BETWEEN_CHECKS = 1_000_000;

  /** It leaves room beside the longest value that there can be. */
  private static final long MOST_HELD = 40 << 20;

  /** Values take no room from others until they are this long together. */
  private static final long UNRESERVED = 256 << 10;

  private static final int HEAP_PER_CHARACTER = 2;

  private final long most;
  private final Runnable check;
  private final LongConsumer room;
  private long taken;
  private long unbounded;
  private long ofEarlierRows;
  private boolean refused;
  private long checkAt = BETWEEN_CHECKS;
  private long held;
  private long reserved;
  private long rowRoom;
  private Consumer<SlowValues.Known> slowValues = _ -> {};

  private Steps(long most, Runnable check, LongConsumer room) {
    this.most = most;
    this.check = check;
    this.room = room;
  }

  /** For a thread that others wait for, and that no request to cancel can reach within a row. */
  public static Steps boundedForEachRow() {
    return boundedForEachRow(() -> {}, _ -> {});
  }

  /** Also runs a check and takes room, as {@link #checkedBy} does. */
  public static Steps boundedForEachRow(Runnable check, LongConsumer room) {
    return new Steps(MOST_FOR_A_ROW, check, room);
  }

  /**
   * Bounds no row's steps, but every few milliseconds runs the check, which may throw.
   *
   * @param room takes the bytes of heap that long values need, or gives them back if negative. It
   *     may refuse
   */
  public static Steps checkedBy(Runnable check, LongConsumer room) {
    return new Steps(Long.MAX_VALUE, check, room);
  }

  /**
   * Returns the steps of the present row, which are the most that it may take if it met a limit.
   */
  public long taken() {
    return refused ? MOST_FOR_A_ROW : taken;
  }

  /** Returns the steps of the present row, with those that no limit counts. */
  public long effort() {
    return taken + unbounded;
  }

  /** Has each slow value that is computed or found reported. */
  public Steps reporting(Consumer<SlowValues.Known> listener) {
    slowValues = listener;
    return this;
  }

  void note(SlowValues.Known value) {
    slowValues.accept(value);
  }

  public boolean metBound() {
    return refused;
  }

  /** Returns the steps of all rows so far. */
  public long total() {
    return ofEarlierRows + taken;
  }

  /** Returns whether the present row has taken a millisecond or more, as a rule. */
  boolean areMany() {
    return effort() > BETWEEN_CHECKS;
  }

  void beginRow() {
    ofEarlierRows += taken;
    taken = 0;
    unbounded = 0;
    refused = false;
    checkAt = BETWEEN_CHECKS;
  }

  void take(long steps) {
    // No check can stop work that is counted in one piece.
    if (steps > MOST_FOR_A_ROW) {
      throw tooMany();
    }
    taken += steps;
    if (taken > most) {
      throw tooMany();
    }
    checkIfDue();
  }

  /** Counts work that no limit may count, since the limits of stored expressions must stay. */
  void takeUnbounded(long steps) {
    unbounded += steps;
    checkIfDue();
  }

  private void checkIfDue() {
    if (effort() > checkAt) {
      checkAt = effort() + BETWEEN_CHECKS;
      check.run();
    }
  }

  long held() {
    return held;
  }

  /** Counts characters that stay on the heap, where a long value takes whole pages. */
  void hold(long characters) {
    held += characters < UNRESERVED ? characters : Math.ceilDiv(characters, 1 << 20) << 20;
    if (held <= UNRESERVED) {
      return;
    }
    if (held > MOST_HELD) {
      refused = true;
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an expression holds more than %d MB of values at once".formatted(MOST_HELD >> 20));
    }
    LargeWork.expect(held);
    reserve(held);
  }

  /** Takes room until {@link #releaseTo} for a result that is being made, which no limit counts. */
  void makeRoom(long characters) {
    if (characters > UNRESERVED) {
      reserve(held + (Math.ceilDiv(characters, 1 << 20) << 20));
    }
  }

  private void reserve(long characters) {
    if (characters > reserved) {
      room.accept(HEAP_PER_CHARACTER * (characters - reserved));
      reserved = characters;
    }
  }

  /** Lets go of all that was held since {@link #held} gave this count. */
  void releaseTo(long earlier) {
    held = earlier;
    if (reserved > held) {
      room.accept(HEAP_PER_CHARACTER * (held - reserved));
      reserved = held;
    }
  }

  /** Takes room for so many bytes of a row that is being made, in place of the last such. */
  void makeRoomForRow(long bytes) {
    long wanted = bytes > UNRESERVED ? bytes : 0;
    if (wanted != rowRoom) {
      room.accept(wanted - rowRoom);
      rowRoom = wanted;
    }
  }

  private SqlException tooMany() {
    refused = true;
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "the expressions take too many steps on one row");
  }

  /** Returns what it costs to read or make a value. */
  static long of(@Nullable Object value) {
    return switch (value) {
      case String text -> 1L + text.length();
      case Bytes bytes -> 1L + bytes.length();
      case BigDecimal number -> ofDigits((long) number.precision() + Math.abs(number.scale()));
      case Json json -> json.heapBytes() / 4;
      case ArrayValue array -> array.heapBytes() / 2;
      case null, default -> 1;
    };
  }

  /** Returns about how many characters would take the heap of a value of so many steps. */
  static long charactersOf(@Nullable Object value, long steps) {
    return switch (value) {
      case BigDecimal number -> number.precision() / 4;
      case Json _ -> 2 * steps;
      case null, default -> steps;
    };
  }

  /** Returns the cost of one multiplication, division or printing of so many digits. */
  static long ofDigits(long digits) {
    return digits + digits * digits / 500;
  }
}
