package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.IsoIntervals;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds where a change turns dates or times into instants, or back, and in which zone. */
public final class TimeConversions {
  private TimeConversions() {}

  public static boolean needsZone(Type one, Type other) {
    return (isInstant(one) && isLocal(other)) || (isLocal(one) && isInstant(other));
  }

  /** Returns those of a change's new values that hold such a conversion. */
  public static Stream<Expr> in(SchemaChange change) {
    return change.tables().stream()
        .flatMap(table ->
            table instanceof TableChange.Altered altered
                ? altered.rows().values().stream()
                : Stream.empty())
        .filter(value -> Exprs.walk(value).anyMatch(TimeConversions::converts));
  }

  /** Returns whether each conversion in a new value is known to go by this zone. */
  public static boolean areAllIn(Zone zone, Expr value) {
    return areAllIn(
        zone instanceof IsoIntervals printing ? printing.zone() : zone, value, Optional.empty());
  }

  private static boolean areAllIn(Zone zone, Expr value, Optional<Zone> ofCasts) {
    if (value instanceof Expr.Pinned pinned) {
      Zone own = TimeZones.ofSession(pinned.environment().timeZone());
      return areAllIn(zone, pinned.operand(), Optional.of(own));
    }
    if (converts(value)
        && !(value instanceof Expr.Call call ? zoneOf(call) : ofCasts).equals(Optional.of(zone))) {
      return false;
    }
    return Exprs.children(value).stream().allMatch(part -> areAllIn(zone, part, ofCasts));
  }

  private static Optional<Zone> zoneOf(Expr.Call call) {
    return call.arguments().getFirst() instanceof Expr.Constant constant
        ? Optional.ofNullable(Exprs.value(constant))
            .map(named ->
                named instanceof Interval east
                    ? TimeZones.ofInterval(east)
                    : TimeZones.ofClock((String) named))
        : Optional.empty();
  }

  /** A default such as now() is cast too, and says nothing of the values that were stored. */
  private static boolean converts(Expr value) {
    boolean crosses =
        switch (value) {
          case Expr.Cast cast -> needsZone(cast.type(), cast.operand().type());
          case Expr.ExactCast cast -> needsZone(cast.type(), cast.operand().type());
          case Expr.Call call -> call.function().equals("timezone");
          default -> false;
        };
    return crosses && !Exprs.columns(value).isEmpty();
  }

  private static boolean isInstant(Type type) {
    return type.scalar().kind() == Type.Kind.TIMESTAMPTZ;
  }

  private static boolean isLocal(Type type) {
    return type.scalar().kind() == Type.Kind.TIMESTAMP || type.scalar().kind() == Type.Kind.DATE;
  }
}
