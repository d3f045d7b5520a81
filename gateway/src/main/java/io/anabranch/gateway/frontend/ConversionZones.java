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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The zones in which columns were converted between times and instants since a statement was
 * prepared. A column's own values are converted in that zone. What is computed from them follows
 * the connection's, so it can be converted only if that is the same.
 */
final class ConversionZones {
  static final String PROBLEM = "its column may have been converted in another time zone";

  private final long since;
  private long through;
  private List<Expr> conversions = List.of();
  private Optional<String> common = Optional.empty();

  ConversionZones(long since) {
    this.since = since;
    this.through = since;
  }

  long since() {
    return since;
  }

  /** Returns the zone to convert a result in, or null for the connection's. */
  @Nullable String ofResult(
      ResultColumn described, ResultColumn now, Planned plan, Session session) {
    if (!TimeConversions.needsZone(described.type(), now.type())
        || areAll(session.settings().zone(), plan, session)) {
      return null;
    }
    boolean plain =
        now.origin() != null
            || (now.place() != null
                && plan.parameterUses().plainOutputs().contains(now.place().items().getFirst()));
    String zone = plain ? common().orElse(null) : null;
    // An instant that is no midnight here fits no date, and so gives an error of its own.
    if (zone == null && described.type().scalar().kind() != Type.Kind.DATE) {
      throw OutdatedStatement.error(
          "Result \"%s\" was described as %s, and %s."
              .formatted(described.name(), described.type().sqlName(), PROBLEM));
    }
    return zone;
  }

  /** Returns the one zone of the conversions that {@link #areAll} has looked at. */
  Optional<String> common() {
    return common;
  }

  boolean areAll(Zone zone, Planned plan, Session session) {
    if (plan.schemaVersion() > through) {
      conversions = session.timeConversions(since, plan.schemaVersion());
      common = TimeConversions.commonZone(conversions);
      through = plan.schemaVersion();
    }
    return !conversions.isEmpty()
        && conversions.stream().allMatch(value -> TimeConversions.areAllIn(zone, value));
  }
}
