package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;

/**
 * Checks what single faults noted: overloads, resumed copies, leftovers, restarts, returned
 * machines and packets.
 */
final class AftermathChecks {
  private AftermathChecks() {}

  static void check(Events events, Findings findings) {
    for (var overload : events.all(Event.Overload.class)) {
      // An open transaction may also end because its shard changed leaders.
      boolean clear =
          overload.refusals().stream()
              .allMatch(refusal ->
                  isLimit(refusal) || (overload.pastLimit() && refusal.sqlState().equals("40001")));
      boolean answered =
          overload.pastLimit()
              ? overload.refusals().stream().anyMatch(AftermathChecks::isLimit)
              : overload.served() > 0;
      findings.require(clear && answered, Rule.OVERLOAD_REFUSED_CLEARLY, overload);
    }
    for (var resumed : events.all(Event.Resumed.class)) {
      findings.require(2 * resumed.keptBytes() > resumed.madeBytes(), Rule.WORK_RESUMES, resumed);
    }
    for (var leftovers : events.all(Event.Leftovers.class)) {
      findings.require(leftovers.found().isEmpty(), Rule.LEFTOVERS_REMOVED, leftovers);
    }
    for (var returned : events.all(Event.Returned.class)) {
      findings.require(!returned.admitted(), Rule.REPLACED_MACHINE_STAYS_OUT, returned);
    }
    for (var restarted : events.all(Event.Restarted.class)) {
      findings.require(restarted.down().isEmpty(), Rule.RESTART_WAITS_FOR_PEERS, restarted);
    }
    for (var overheard : events.all(Event.Overheard.class)) {
      findings.require(
          overheard.packets() > 0 && overheard.readable() == 0, Rule.TRAFFIC_ENCRYPTED, overheard);
    }
  }

  /** The SQLSTATE classes of insufficient resources and of exceeded limits. */
  private static boolean isLimit(Event.Failure failure) {
    return failure.sqlState().matches("5[34]...");
  }
}
