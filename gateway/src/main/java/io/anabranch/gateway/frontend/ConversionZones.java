package io.anabranch.gateway.frontend;

import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.wire.OutdatedStatement;
import io.anabranch.model.change.TimeConversions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.query.bind.ResultColumn;
import java.util.List;

/**
 * The zones in which columns were converted between times and instants since a statement was
 * prepared. Its values are converted in the connection's zone, which is right only if that is the
 * same.
 */
final class ConversionZones {
  static final String PROBLEM = "its column may have been converted in another time zone";

  private final long since;
  private long through;
  private List<Expr> conversions = List.of();

  ConversionZones(long since) {
    this.since = since;
    this.through = since;
  }

  long since() {
    return since;
  }

  /** An instant that is no midnight here fits no date, and so gives an error of its own. */
  void requireForResult(ResultColumn described, Type now, Planned plan, Session session) {
    if (TimeConversions.needsZone(described.type(), now)
        && described.type().scalar().kind() != Type.Kind.DATE
        && !areAll(session.settings().zone(), plan, session)) {
      throw OutdatedStatement.error(
          "Result \"%s\" was described as %s, and %s."
              .formatted(described.name(), described.type().sqlName(), PROBLEM));
    }
  }

  boolean areAll(Zone zone, Planned plan, Session session) {
    if (plan.schemaVersion() > through) {
      conversions = session.timeConversions(since, plan.schemaVersion());
      through = plan.schemaVersion();
    }
    return !conversions.isEmpty()
        && conversions.stream().allMatch(value -> TimeConversions.areAllIn(zone, value));
  }
}
