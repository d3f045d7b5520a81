package io.anabranch.model.change;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests by experiment whether a conversion gives one result for two values. It shares no rule with
 * {@link Conversions}, so that it can find a mistake there. Casts keep the order of values apart
 * from a change of the clocks, so a value's nearest neighbours are the ones to try. For one thread.
 */
public final class Lookalikes {
  /** No zone's clocks have moved by more than a day, or twice within two. */
  private static final long TWO_DAYS_MICROS = Duration.ofDays(2).toNanos() / 1000;

  private final Type type;
  private final RowCodec codec;
  private final Evaluator conversion;
  private final List<Zone> zones;

  /** Takes a conversion that reads only its own column. */
  public Lookalikes(Column column, Expr value) {
    var layout = new Layout(List.of(new Layout.Field(column.id(), column.type())), List.of());
    type = column.type();
    codec = new RowCodec(layout);
    conversion = Evaluator.compile(value, layout);
    zones =
        Exprs.walk(value)
            .filter(Expr.Pinned.class::isInstance)
            .map(pinned -> ((Expr.Pinned) pinned).environment().zone())
            .toList();
  }

  /** Returns whether another value of the column converts to the same as this one. */
  public boolean existFor(@Nullable Object value) {
    if (value == null) {
      return false;
    }
    Optional<Object> converted = convert(value);
    return converted.isPresent()
        && neighbours(value).anyMatch(other -> convert(other).equals(converted));
  }

  /** Returns nothing for a value that the column cannot hold, or that does not convert. */
  private Optional<Object> convert(Object value) {
    try {
      return Values.fit(type, value, false).equals(value)
          ? Optional.ofNullable(conversion.evaluate(codec.encode(List.of(value))))
          : Optional.empty();
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private Stream<?> neighbours(Object value) {
    Stream<?> near =
        switch (value) {
          case Long number ->
              steps(number)
                  .flatMap(step -> Stream.of(-step, step))
                  .map(step -> LongMath.saturatedAdd(number, step));
          case BigDecimal number ->
              Stream.of(number.add(number.ulp()), number.subtract(number.ulp()), finer(number));
          case Float number -> Stream.of(Math.nextUp(number), Math.nextDown(number));
          case Double number -> Stream.of(Math.nextUp(number), Math.nextDown(number));
          case String text -> Stream.of(text + " ", text + "x");
          default -> Stream.empty();
        };
    return near.filter(other -> !other.equals(value));
  }

  private static BigDecimal finer(BigDecimal number) {
    return number.add(number.ulp().movePointLeft(1));
  }

  private Stream<Long> steps(long value) {
    if (!type.isInteger() && !DateTimes.isFinite(value)) {
      return Stream.empty();
    }
    if (!type.hasClock()) {
      return Stream.of(1L);
    }
    return Stream.concat(
        Stream.of(type.length() < 0 ? 1 : LongMath.pow(10, 6 - type.length())),
        zones.stream()
            .map(zone ->
                1_000_000L
                    * (DateTimes.offsetSeconds(value + TWO_DAYS_MICROS, zone)
                        - DateTimes.offsetSeconds(value - TWO_DAYS_MICROS, zone))));
  }
}
