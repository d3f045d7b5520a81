package io.anabranch.checker.check;

import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Event.OwnWrite;
import io.anabranch.checker.history.Row;
import java.util.Collections;
import java.util.HashMap;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that a branch keeps its own writes, and keeps them to itself. One client makes them. */
final class OwnWriteChecks {
  private OwnWriteChecks() {}

  private record Key(String database, long account) {}

  static void check(Events events, Findings findings) {
    var byId = new HashMap<Long, OwnWrite>();
    var acknowledged = new HashMap<Key, NavigableMap<Long, OwnWrite>>();
    for (OwnWrite write : events.all(OwnWrite.class)) {
      byId.put(write.id(), write);
      if (write.outcome() == Outcome.ACKNOWLEDGED) {
        acknowledged
            .computeIfAbsent(new Key(write.database(), write.account()), _ -> new TreeMap<>())
            .put(write.span().end(), write);
        findings.require(
            write.returned().size() == 1, Rule.NO_BRANCH_WRITE_LOST, "it found no row:", write);
      }
    }
    var frozenAt = new HashMap<Key, Long>();
    for (Events.Sighting sighting : events.sightings()) {
      for (Row.Account row : sighting.accounts()) {
        var key = new Key(sighting.database(), row.account());
        OwnWrite shown = byId.get(row.owner());
        if (row.owner() != 0) {
          findings.require(
              shown != null && key.equals(new Key(shown.database(), shown.account())),
              Rule.BRANCH_WRITES_STAY,
              row,
              sighting.source());
          findings.require(
              shown == null || shown.outcome() != Outcome.FAILED,
              Rule.NO_FAILED_WRITE_PRESENT,
              row,
              sighting.source());
          findings.require(
              frozenAt.computeIfAbsent(key, _ -> row.version()) == row.version(),
              Rule.NO_BRANCH_WRITE_LOST,
              "production changed an own row:",
              row,
              sighting.source());
        }
        var last =
            acknowledged
                .getOrDefault(key, Collections.emptyNavigableMap())
                .lowerEntry(sighting.span().start());
        if (last != null) {
          // A write of unknown outcome may take effect at any later time.
          findings.require(
              row.owner() >= last.getValue().id()
                  || (shown != null && shown.outcome() == Outcome.UNKNOWN),
              Rule.NO_BRANCH_WRITE_LOST,
              row,
              sighting.source(),
              "after",
              last.getValue());
        }
      }
    }
  }
}
