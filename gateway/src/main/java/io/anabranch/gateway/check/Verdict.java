package io.anabranch.gateway.check;

import io.anabranch.protocol.control.TrafficRequests.Harm;
import java.util.Map;

/**
 * What a change does to one statement, each with its reason.
 *
 * @param planned false if that could not be found out
 * @param holds whether its worst harm holds a merge
 */
record Verdict(boolean planned, Map<Harm, String> harms, boolean holds) {
  static final Verdict UNHARMED = new Verdict(true, Map.of(), false);
  static final Verdict UNKNOWN = new Verdict(false, Map.of(), false);

  static Verdict breaks(String reason) {
    return new Verdict(true, Map.of(Harm.BREAKS, reason), true);
  }

  boolean holdsBy(Harm harm) {
    return holds && (harm == Harm.BREAKS || harm == Harm.STALE);
  }
}
