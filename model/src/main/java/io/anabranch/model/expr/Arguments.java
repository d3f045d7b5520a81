package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of one call. The typed getters are for arguments that are not NULL. */
final class Arguments {
  private final Expr.Call call;
  private final @Nullable Object[] values;
  private final Frame frame;

  Arguments(Expr.Call call, @Nullable Object[] values, Frame frame) {
    this.call = call;
    this.values = values;
    this.frame = frame;
  }

  /** Returns whether the function's corrections apply; see {@link Revisions}. */
  boolean revised() {
    return call.revision() != null;
  }

  boolean hasRevision(int revision) {
    return call.revision() != null && call.revision() >= revision;
  }

  /**
   * Returns whether corrections apply to a stable function, which is stored only with its session's
   * settings.
   */
  boolean sessionRevised() {
    return frame.environment.revision() != null;
  }

  int count() {
    return values.length;
  }

  Type type(int index) {
    return call.arguments().get(index).type();
  }

  @Nullable Object nullable(int index) {
    return values[index];
  }

  /** Returns the places, from one on, of the arguments that are not NULL. */
  IntStream notNull(int first) {
    return IntStream.range(first, values.length).filter(index -> values[index] != null);
  }

  Object value(int index) {
    return Objects.requireNonNull(values[index]);
  }

  boolean bool(int index) {
    return (Boolean) value(index);
  }

  long integer(int index) {
    return (Long) value(index);
  }

  double floating(int index) {
    return ((Number) value(index)).doubleValue();
  }

  BigDecimal numeric(int index) {
    return (BigDecimal) value(index);
  }

  String text(int index) {
    return (String) value(index);
  }

  byte[] bytes(int index) {
    return ((Bytes) value(index)).array();
  }

  ArrayValue array(int index) {
    return (ArrayValue) value(index);
  }

  /** Returns the arguments of another call in the same frame. */
  Arguments of(Expr.Call other, @Nullable Object... otherValues) {
    return new Arguments(other, otherValues, frame);
  }

  Json json(int index) {
    return (Json) value(index);
  }

  Interval interval(int index) {
    return (Interval) value(index);
  }

  /** Returns an argument of any type as PostgreSQL prints it. */
  String printed(int index) {
    frame.passElement(value(index));
    willPrint(value(index));
    return TextFormat.format(type(index), value(index), zone());
  }

  /** Counts work beyond that of reading the arguments and making the result once. */
  void take(long steps) {
    frame.take(steps);
  }

  /** Lets the checks keep pace with work that no limit counts. */
  void pass(long steps) {
    frame.pass(steps);
  }

  void passElement(@Nullable Object element) {
    frame.passElement(element);
  }

  /** Makes room for a result that may be far longer than the arguments, or throws. */
  void willMake(long characters) {
    TextFunctions.checkLength(characters);
    frame.hold(Math.max(characters, 0));
  }

  /** Does the same where the result must not count towards a stored expression's limit. */
  void willBuild(long characters) {
    TextFunctions.checkLength(characters);
    frame.makeRoom(characters);
  }

  void willPrint(@Nullable Object value) {
    frame.makeRoomToPrint(value);
  }

  long now() {
    return frame.environment.now();
  }

  long statementStart() {
    return Objects.requireNonNullElse(frame.environment.statementStart(), now());
  }

  long clock() {
    return frame.clock();
  }

  Zone zone() {
    return frame.zone();
  }

  /** Returns the zone that an argument names, by the rules that the call has recorded, if any. */
  Zone zone(int index, Function<String, Zone> lookUp) {
    Zone today = lookUp.apply(text(index));
    return call.zones() == null ? today : call.zones().asRecorded(text(index), today);
  }

  RandomGenerator random() {
    return frame.random();
  }

  RandomGenerator secureRandom() {
    return frame.secureRandom();
  }
}
