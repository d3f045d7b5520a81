package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Failure;
import io.anabranch.checker.history.Event.Fault;
import io.anabranch.checker.history.Event.Write;
import io.anabranch.checker.history.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks errors, stalls and recovery: what a fault may cost, and what nothing else may. */
final class ServiceChecks {
  static final int LONGEST_BLOCK_MILLIS = 300;
  private static final String LEADER_LOSS =
      "(kill|pause|isolate|block connections to|power loss on|replace) production leader( after .*)?";
  private static final int LEADER_LOSS_MILLIS = 1000;
  private static final String PLANNED_RESTART = "restart production (leader|follower|replicas).*";
  private static final int PLANNED_RESTART_MILLIS = 100;
  private static final int CURSOR_GRACE_MILLIS = 10_000;

  /** A transaction is saved after 200 ms of idleness, and the copy has to reach a follower. */
  private static final long SAVED_AFTER_MICROS = 300_000;

  private static final int DIFFERENCE_FOUND = 4;

  /**
   * SQLSTATE classes: connection, rollback, resources, prerequisite state, intervention, system.
   */
  private static final Set<String> FAULT_CLASSES = Set.of("08", "40", "53", "55", "57", "58");

  /** What the gateway answers once it stops trying a shard. */
  private static final Set<String> GIVING_UP = Set.of("40003", "57P03");

  /** The gateway tries for this long. */
  private static final long RETRY_MILLIS = 20_000;

  private final Events events;

  private final Findings findings;
  private final List<Fault> faults;
  private final Map<Integer, Span> swaps = new HashMap<>();

  /** The time that a fault may hold a statement. */
  private record Pause(Rule rule, int limitMillis) {
    static Optional<Pause> promisedFor(Fault fault) {
      if (fault.kind().matches(LEADER_LOSS)) {
        return Optional.of(new Pause(Rule.LEADER_LOSS_IS_BRIEF, LEADER_LOSS_MILLIS));
      }
      return fault.kind().matches(PLANNED_RESTART)
          ? Optional.of(new Pause(Rule.RESTART_IS_BRIEF, PLANNED_RESTART_MILLIS))
          : Optional.empty();
    }

    boolean allows(Span statement) {
      return statement.millis() < limitMillis;
    }
  }

  ServiceChecks(Events events, Findings findings) {
    this.events = events;
    this.findings = findings;
    faults = events.all(Fault.class);

    events
        .all(Event.SwapAllowed.class)
        .forEach(swap -> swaps.put(swap.generation(), new Span(swap.time(), Long.MAX_VALUE)));
    events
        .all(Event.MergeEnded.class)
        .forEach(merge ->
            swaps.computeIfPresent(
                merge.generation(), (_, span) -> new Span(span.start(), merge.time())));
  }

  void checkErrors() {
    for (Write write : events.all(Write.class)) {
      Failure failure = write.failure();
      if (failure != null) {
        boolean misfit = write.legs().getFirst().amount() < 0;
        boolean rejected = misfit && failure.sqlState().equals("23514");
        findings.require(
            rejected
                || allowed(
                    Event.PRODUCTION, write.span(), misfit || write.legs().size() > 1, failure),
            Rule.ONLY_ALLOWED_ERRORS,
            write);
        findings.require(
            misfit
                || !onlyRestarts(write.span())
                || (failure.sqlState().equals("40001") && duringSwap(write.span())),
            Rule.RESTART_GIVES_NO_ERROR,
            write);
        findings.require(
            misfit || write.legs().size() > 1 || mayOutlastFailover(write.span(), failure),
            Rule.FAILOVER_GIVES_NO_ERROR,
            write);
      }
    }
    for (var write : events.all(Event.OwnWrite.class)) {
      findings.require(
          write.failure() == null
              || allowed(write.database(), write.span(), false, write.failure()),
          Rule.ONLY_ALLOWED_ERRORS,
          write);
    }
    for (var write : events.all(Event.OwnWrite.class)) {
      findings.require(
          write.failure() == null || mayOutlastFailover(write.span(), write.failure()),
          Rule.FAILOVER_GIVES_NO_ERROR,
          write);
    }
    for (var read : events.all(Event.ReadFailed.class)) {
      findings.require(
          !read.database().equals(Event.PRODUCTION)
              || !onlyRestarts(read.span())
              || read.span().millis() >= CURSOR_GRACE_MILLIS,
          Rule.RESTART_GIVES_NO_ERROR,
          read);
      findings.require(
          allowed(read.database(), read.span(), read.inTransaction(), read.failure()),
          Rule.ONLY_ALLOWED_ERRORS,
          read);
    }
    for (var command : events.all(Event.Command.class)) {
      findings.require(command.exitCode() != DIFFERENCE_FOUND, Rule.VERIFY_FINDS_NOTHING, command);
      findings.require(
          command.proper() || duringFault(command.span(), false),
          Rule.ONLY_ALLOWED_ERRORS,
          command);
    }
    events
        .all(Event.Breakdown.class)
        .forEach(breakdown ->
            findings.require(
                false,
                Rule.RECOVERS,
                Instant.ofEpochMilli(breakdown.time() / 1000),
                breakdown.what()));
    findings.require(
        events.all(Event.Read.class).stream()
            .anyMatch(read ->
                read.extent() == Event.Extent.CUT && read.database().equals(Event.PRODUCTION)),
        Rule.RECOVERS,
        "production was never read at rest");
  }

  void checkCopies() {
    for (var copy : events.all(Event.Copy.class)) {
      findings.require(
          (copy.found() == copy.sent() && copy.outcome() != Event.Outcome.FAILED)
              || (copy.found() == 0 && copy.outcome() != Event.Outcome.ACKNOWLEDGED),
          Rule.COPY_WHOLE_OR_ABSENT,
          copy);
      Failure failure = copy.failure();
      if (failure != null) {
        findings.require(
            allowed(Event.PRODUCTION, copy.span(), false, failure), Rule.ONLY_ALLOWED_ERRORS, copy);
        findings.require(!onlyRestarts(copy.span()), Rule.RESTART_GIVES_NO_ERROR, copy);
      }
    }
  }

  /** Checks the errors of large commits, DDL with rows, sums and resets. */
  void checkBulkErrors() {
    for (var write : events.all(Event.BulkWrite.class)) {
      checkError(Event.PRODUCTION, write.attempt(), write.inTransaction(), "");
    }
    // Direct DDL is refused while a merge is held or blocked.
    events
        .all(Event.Definition.class)
        .forEach(made -> checkError(Event.PRODUCTION, made.attempt(), true, "55006"));
    for (var transfer : events.all(Event.Transfer.class)) {
      boolean overtaken =
          transfer.attempt().failure() != null
              && duringReset(transfer.database(), transfer.attempt().span());
      checkError(transfer.database(), transfer.attempt(), true, overtaken ? "40001" : "");
    }
    events
        .all(Event.Reset.class)
        .forEach(reset -> checkError(reset.database(), reset.write(), false, ""));
    for (var sum : events.all(Event.SumFailed.class)) {
      boolean instantLost =
          sum.failure().sqlState().equals("72000")
              && duringFault(sum.span(), sum.database().equals(Event.PRODUCTION));
      findings.require(
          instantLost || allowed(sum.database(), sum.span(), false, sum.failure()),
          Rule.ONLY_ALLOWED_ERRORS,
          sum);
    }
  }

  /** A transaction on a side table, the orders or the hot row may be overtaken by an edition. */
  void checkSideErrors() {
    for (var write : events.all(Event.SideWrite.class)) {
      checkSideError(write, write.attempt(), write.ids().size() == 1);
    }
    for (var write : events.all(Event.OrderWrite.class)) {
      Event.Attempt attempt = write.attempt();
      checkSideError(write, attempt, write.changes().size() == 1);
      findings.require(
          attempt.failure() == null
              || !onlyRestarts(attempt.span())
              || attempt.failure().sqlState().equals(overtaken(attempt)),
          Rule.RESTART_GIVES_NO_ERROR,
          write);
    }
    for (var write : events.all(Event.HotWrite.class)) {
      checkError(Event.PRODUCTION, write.attempt(), false, overtaken(write.attempt()));
    }
  }

  private void checkSideError(Event write, Event.Attempt attempt, boolean lone) {
    Failure failure = attempt.failure();
    checkError(Event.PRODUCTION, attempt, false, lone ? "" : overtaken(attempt));
    findings.require(
        !lone || failure == null || mayOutlastFailover(attempt.span(), failure),
        Rule.FAILOVER_GIVES_NO_ERROR,
        write);
  }

  private String overtaken(Event.Attempt attempt) {
    return attempt.failure() != null
            && events.all(Event.Edition.class).stream()
                .anyMatch(edition -> edition.span().overlaps(attempt.span()))
        ? "40001"
        : "";
  }

  private void checkError(
      String database, Event.Attempt attempt, boolean inTransaction, String excused) {
    Failure failure = attempt.failure();
    findings.require(
        failure == null
            || failure.sqlState().equals(excused)
            || allowed(database, attempt.span(), inTransaction, failure),
        Rule.ONLY_ALLOWED_ERRORS,
        database,
        attempt);
  }

  private boolean duringReset(String branch, Span span) {
    return events.all(Event.Command.class).stream()
        .anyMatch(command ->
            command.span().overlaps(span)
                && command.arguments().equals(List.of("branch", "reset", branch)));
  }

  void checkIdleTransactions() {
    for (Write write : idleAtLeaderLoss()) {
      findings.require(write.failure() == null, Rule.IDLE_TRANSACTION_SURVIVES, write);
    }
  }

  /**
   * Returns the writes that met no swap and one fault, the loss of a leader, and were idle from
   * well before it until it began to hold others.
   */
  List<Write> idleAtLeaderLoss() {
    var idle = new HashSet<Long>();
    for (Fault fault : faults) {
      if (fault.kind().matches(LEADER_LOSS)) {
        long felt = Math.max(fault.span().start(), longestWrite(fault).start());
        events.all(Event.Held.class).stream()
            .filter(held ->
                held.span().start() < fault.span().start() - SAVED_AFTER_MICROS
                    && held.span().end() > felt)
            .forEach(held -> idle.add(held.write()));
      }
    }
    return events.all(Write.class).stream()
        .filter(write -> idle.contains(write.id()) && !duringSwap(write.span()))
        .filter(write -> faultsInProduction(write.span()).size() == 1)
        .toList();
  }

  void checkStalls() {
    for (var write : events.all(Event.SideWrite.class)) {
      checkStall(write, write.attempt().span(), write.ids().size() == 1);
    }
    for (var write : events.all(Event.OrderWrite.class)) {
      checkStall(write, write.attempt().span(), write.changes().size() == 1);
    }
    for (Write write : blockedWrites()) {
      findings.require(
          false,
          Rule.NO_WRITE_BLOCKED,
          "write",
          write.id(),
          "at",
          write.slowest(),
          "(merging:",
          duringSwap(write.slowest()) + ")");
    }
  }

  private void checkStall(Event write, Span span, boolean lone) {
    findings.require(
        !lone || span.millis() <= LONGEST_BLOCK_MILLIS || duringFault(span, true),
        Rule.NO_WRITE_BLOCKED,
        write);
  }

  /** Checks the two faults whose cost is promised. */
  void checkPauses() {
    for (Fault fault : faults) {
      Pause.promisedFor(fault)
          .ifPresent(pause -> {
            Span longest = longestWrite(fault);
            findings.require(pause.allows(longest), pause.rule(), longest, "in", fault);
          });
    }
  }

  /** Returns the writes that break one of the three rules on time. */
  List<Write> overLimit() {
    List<Write> writes = events.all(Write.class);
    var slow = new ArrayList<>(blockedWrites());
    for (Fault fault : faults) {
      Pause.promisedFor(fault)
          .ifPresent(pause ->
              writes.stream()
                  .filter(write ->
                      !pause.allows(write.slowest()) && fault.span().overlaps(write.slowest()))
                  .forEach(slow::add));
    }
    return slow;
  }

  private List<Write> blockedWrites() {
    return calmWrites().stream()
        .filter(write -> write.slowest().millis() > LONGEST_BLOCK_MILLIS)
        .toList();
  }

  /** Returns the slowest statement of a write that met the fault. */
  Span longestWrite(Fault fault) {
    return events.all(Write.class).stream()
        .map(Write::slowest)
        .filter(fault.span()::overlaps)
        .max(Comparator.comparingLong(Span::millis))
        .orElse(new Span(0, 0));
  }

  /** Returns the writes whose slowest statement met no fault in production. */
  List<Write> calmWrites() {
    return events.all(Write.class).stream()
        .filter(write -> !duringFault(write.slowest(), true))
        .toList();
  }

  private boolean allowed(String database, Span span, boolean inTransaction, Failure failure) {
    if (duringFault(span, database.equals(Event.PRODUCTION))) {
      return FAULT_CLASSES.stream().anyMatch(failure.sqlState()::startsWith)
          && (!GIVING_UP.contains(failure.sqlState()) || span.millis() >= RETRY_MILLIS);
    }
    return inTransaction && failure.sqlState().equals("40001") && duringSwap(span);
  }

  /**
   * A lone statement fails only with its gateway, at a limit, or after the gateway's long retry.
   */
  private boolean mayOutlastFailover(Span span, Failure failure) {
    return span.millis() >= RETRY_MILLIS
        || failure.sqlState().startsWith("53")
        || faults.stream()
            .anyMatch(fault ->
                fault.span().overlaps(span) && fault.target().matches(".*(gateway|everything).*"));
  }

  private boolean onlyRestarts(Span span) {
    List<Fault> met = faultsInProduction(span);
    return !met.isEmpty() && met.stream().allMatch(fault -> fault.kind().matches(PLANNED_RESTART));
  }

  private List<Fault> faultsInProduction(Span span) {
    return faults.stream()
        .filter(fault -> fault.inProduction() && fault.span().overlaps(span))
        .toList();
  }

  private boolean duringSwap(Span span) {
    return swaps.values().stream().anyMatch(span::overlaps);
  }

  private boolean duringFault(Span span, boolean onlyProduction) {
    return faults.stream()
        .anyMatch(
            fault -> (fault.inProduction() || !onlyProduction) && fault.span().overlaps(span));
  }
}
