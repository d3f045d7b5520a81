package io.anabranch.checker;

import io.anabranch.checker.check.Rule;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Extent;
import io.anabranch.checker.history.Event.Failure;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Event.Positions;
import io.anabranch.checker.history.Event.Read;
import io.anabranch.checker.history.Event.Write;
import io.anabranch.checker.history.Row;
import io.anabranch.checker.history.Row.Account;
import io.anabranch.checker.history.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Changes a real history as a bug in the product would have. */
final class PlantedBugs {
  private final List<Event> events;

  /** Production at rest. */
  private final Read end;

  PlantedBugs(List<Event> history) {
    events = new ArrayList<>(history);
    end = last(Read.class, read -> read.database().equals(Event.PRODUCTION));
  }

  List<Event> breaking(Rule rule) {
    Runnable plant =
        switch (rule) {
          case NO_WRITE_LOST -> () -> undo(end, lastWrite(write -> write.legs().size() == 1));
          case NO_ROW_CHANGED ->
              () ->
                  changeAccount(
                      end,
                      1,
                      row -> with(row, row.balance(), row.amount() + 1, row.owner(), row.stamp()));
          case NO_FAILED_WRITE_PRESENT ->
              () ->
                  changeWrite(
                      write -> with(write, write.slowest(), Outcome.FAILED, null, Map.of()));
          case TRANSACTIONS_ATOMIC -> () -> undo(pausedBranch(), transferIn(pausedBranch()));
          case COPY_WHOLE_OR_ABSENT ->
              () -> events.add(new Event.Copy(end.span(), Outcome.UNKNOWN, null, 500, 250));
          case LARGE_COMMIT_WHOLE_OR_ABSENT ->
              () ->
                  events.add(
                      new Event.BulkRead(
                          Event.PRODUCTION,
                          end.span(),
                          List.of(),
                          List.of(),
                          9,
                          List.of(new Event.Group(0, 0, 0, 8))));
          case RESET_DISCARDS_WRITES ->
              () ->
                  events.add(
                      new Event.Reset(
                          "reset",
                          new Event.Attempt(1, end.span(), Outcome.ACKNOWLEDGED, null),
                          1));
          case DDL_COMMITS_WITH_ROWS ->
              () ->
                  events.add(
                      new Event.Definition(
                          new Event.Attempt(1, end.span(), Outcome.UNKNOWN, null), 16, 0, 16));
          case ONE_INSTANT ->
              () -> events.add(new Event.Sum(Event.PRODUCTION, end.span(), List.of(), 1));
          case HOT_ROW_KEEPS_WRITES -> () -> events.add(new Event.HotNumbers(List.of(1)));
          case SIDE_TABLE_KEEPS_WRITES -> () -> readSide(new Event.SideRow(1, 1, 0, 0));
          case EDITION_AS_COMMANDED -> () -> readSide(new Event.SideRow(1, 0, 1, -1));
          case COLUMN_HAS_ITS_OWN_VALUES -> () -> readSide(new Event.SideRow(1, 0, 0, 7));
          case REVERT_KEEPS_ROWS, ENUM_AS_DECLARED ->
              () ->
                  events.add(
                      new Event.OrderRead(
                          end.span(), List.of(new Event.Order(1, 1, 0, "unheard of", 0, 0))));
          case MISFIT_BLOCKS_REVERT -> () -> events.add(new Event.RevertAgainstMisfit("b", false));
          case RESTART_WAITS_FOR_PEERS ->
              () -> events.add(new Event.Restarted("production-1", List.of("production-2")));
          case TOTALS_CONSERVED ->
              () ->
                  changeAccount(
                      end,
                      1,
                      row -> with(row, row.balance() + 1, row.amount(), row.owner(), row.stamp()));
          case LINEARIZABLE -> this::readStale;
          case POSITIONS_ORDERED ->
              () ->
                  changeWrite(write ->
                      with(
                          write,
                          write.slowest(),
                          write.outcome(),
                          null,
                          Map.of(write.positions().keySet().iterator().next(), 1L)));
          case BRANCH_EQUALS_MODEL -> this::overstateP;
          case CUT_KEEPS_ORDER -> this::dropAnEarlierCommit;
          case P_NEVER_GOES_BACK -> () -> lowerP(report -> report.covers() == 0);
          case P_CATCHES_UP -> () -> lowerP(report -> report.covers() > 0);
          case BRANCH_WRITES_STAY ->
              () ->
                  changeAccount(
                      end,
                      ownWrite().account(),
                      row -> with(row, row.balance(), row.amount(), ownWrite().id(), row.stamp()));
          case NO_BRANCH_WRITE_LOST -> this::loseOwnWrite;
          case ROWS_TRANSLATED -> () -> restamp(end, Row.GENERATIONS);
          case MERGE_WHOLE_OR_ABSENT, NEVER_OLD_AFTER_NEW -> () -> restamp(end, -1);
          case BRANCH_KEEPS_ITS_SCHEMA -> () -> restamp(pausedBranch(), 1);
          case CONFLICT_REFUSED ->
              () ->
                  events.add(
                      new Event.MergeEnded(
                          Row.GENERATIONS - 1, Long.MAX_VALUE, "merged", true, 1, 0));
          case VERIFY_FINDS_NOTHING ->
              () ->
                  events.add(
                      new Event.Command(List.of("branch", "verify"), end.span(), 4, true, ""));
          case NO_WRITE_BLOCKED ->
              () ->
                  changeWrite(write ->
                      with(
                          write,
                          new Span(end.span().end(), end.span().end() + 301_000),
                          write.outcome(),
                          null,
                          write.positions()));
          case ONLY_ALLOWED_ERRORS ->
              () ->
                  changeWrite(write ->
                      with(
                          write,
                          write.slowest(),
                          write.outcome(),
                          new Failure("XX000", "planted"),
                          write.positions()));
          case FAILOVER_GIVES_NO_ERROR ->
              () ->
                  events.add(
                      new Event.OwnWrite(
                          "planted",
                          0,
                          1,
                          end.span(),
                          Outcome.FAILED,
                          new Failure("40001", "planted"),
                          List.of()));
          case RENAMES_APPLIED ->
              () ->
                  changeAccount(
                      end,
                      1,
                      row ->
                          new Account(
                              row.account(),
                              row.version(),
                              row.balance(),
                              row.amount(),
                              row.trail(),
                              row.owner(),
                              row.epoch(),
                              1 - row.heads(),
                              row.stamp()));
          case NEW_KEY_APPLIED ->
              () -> events.add(new Event.PrimaryKey(0, List.of("account", "region")));
          case LEADER_LOSS_IS_BRIEF -> () -> stall("kill production leader", 1000);
          case RESTART_IS_BRIEF -> () -> stall("restart production leader", 100);
          case RESTART_GIVES_NO_ERROR -> () -> failTransfer("restart production leader");
          case IDLE_TRANSACTION_SURVIVES ->
              () -> {
                failTransfer("kill production leader");
                events.add(new Event.Held(0, new Span(0, Long.MAX_VALUE)));
              };
          case OVERLOAD_REFUSED_CLEARLY ->
              () ->
                  events.add(
                      new Event.Overload(
                          end.span(), true, 1, Set.of(new Failure("08006", "planted"))));
          case WORK_RESUMES ->
              () -> events.add(new Event.Resumed("build", 300_000_000, 100_000_000));
          case LEFTOVERS_REMOVED ->
              () -> events.add(new Event.Leftovers(List.of("builds/7/1.sst")));
          case REPLACED_MACHINE_STAYS_OUT ->
              () -> events.add(new Event.Returned("production-1", true));
          case TRAFFIC_ENCRYPTED -> () -> events.add(new Event.Overheard(1000, 1));
          case RECOVERS -> () -> events.add(new Event.Breakdown(end.span().end(), "planted"));
        };
    plant.run();
    return events;
  }

  private void readSide(Event.SideRow row) {
    events.add(new Event.SideRead("side", end.span(), 1, List.of(row)));
  }

  /** Adds a fault after the end, which holds one write for so long. */
  private void stall(String fault, int millis) {
    var span = new Span(end.span().end(), end.span().end() + millis * 1000L);
    events.add(new Event.Fault(fault, "production-1", span, true));
    changeWrite(write -> with(write, span, write.outcome(), null, write.positions()));
  }

  private void failTransfer(String fault) {
    events.add(new Event.Fault(fault, "production-1", end.span(), true));
    Write transfer = lastWrite(write -> write.legs().size() > 1);
    events.add(
        new Write(
            0,
            0,
            end.span(),
            end.span(),
            transfer.legs(),
            Outcome.FAILED,
            new Failure("40001", "planted"),
            List.of(),
            Map.of()));
  }

  private void readStale() {
    Read read =
        last(
            Read.class,
            candidate ->
                candidate.extent() == Extent.POINT
                    && candidate.database().equals(Event.PRODUCTION)
                    && candidate.rows().getFirst().account() == 1);
    changeAccount(read, 1, row -> version(1, row.version() / 2));
  }

  private void overstateP() {
    Read read = pausedBranch();
    List<Long> claimed = read.before().stream().map(position -> position + 20).toList();
    replace(
        read,
        new Read(
            read.database(),
            read.connection(),
            read.span(),
            read.extent(),
            claimed,
            claimed,
            read.rows()));
  }

  /** The later commit must be to another account, or it would be undone with the earlier one. */
  private void dropAnEarlierCommit() {
    Read read = pausedBranch();
    var latest = new HashMap<Integer, Long>();
    undo(
        read,
        lastWrite(write -> {
          long account = write.legs().getFirst().account();
          return isIn(read, write)
              && isOrdinary(write)
              && write.legs().size() == 1
              && latest.computeIfAbsent(write.connection(), _ -> account) != account;
        }));
  }

  private void lowerP(Predicate<Positions> chosen) {
    Positions report =
        last(
            Positions.class,
            chosen.and(candidate -> !candidate.database().equals(Event.PRODUCTION)));
    replace(
        report,
        new Positions(
            report.database(),
            report.span(),
            report.positions().stream().map(_ -> 1L).toList(),
            report.covers()));
  }

  private void loseOwnWrite() {
    Read read =
        last(
            Read.class,
            candidate ->
                candidate.extent() == Extent.CUT
                    && candidate.rows().stream()
                        .anyMatch(row -> row instanceof Account account && account.owner() != 0));
    changeRows(
        read,
        row ->
            row instanceof Account account
                ? with(account, account.balance(), account.amount(), 0, account.stamp())
                : row);
  }

  private void restamp(Read read, long change) {
    changeAccount(
        read, 1, row -> with(row, row.balance(), row.amount(), row.owner(), row.stamp() + change));
  }

  /** Makes a read show the first leg's account as it was before the write. */
  private void undo(Read read, Write write) {
    long account = write.legs().getFirst().account();
    long version =
        write.returned().stream()
            .filter(row -> row instanceof Account && row.account() == account)
            .map(row -> ((Account) row).version())
            .findFirst()
            .orElseThrow();
    changeAccount(read, account, _ -> version(account, version - 1));
  }

  /** Returns the newest sighting of an account at or below a version. */
  private Account version(long account, long version) {
    return events.stream()
        .flatMap(event ->
            event instanceof Write write && write.outcome() == Outcome.ACKNOWLEDGED
                ? write.returned().stream()
                : Stream.empty())
        .flatMap(row ->
            row instanceof Account seen && seen.account() == account && seen.version() <= version
                ? Stream.of(seen)
                : Stream.empty())
        .max(Comparator.comparingLong(Account::version))
        .orElse(new Account(account, 0, 0, 0, "", 0, 0, 0, 0));
  }

  private Read pausedBranch() {
    return last(
        Read.class,
        read -> read.extent() == Extent.CUT && !read.database().equals(Event.PRODUCTION));
  }

  private Write transferIn(Read read) {
    return lastWrite(
        write -> write.positions().size() == 2 && isOrdinary(write) && isIn(read, write));
  }

  private static boolean isIn(Read read, Write write) {
    return !write.positions().isEmpty()
        && write.positions().entrySet().stream()
            .allMatch(at -> at.getValue() <= read.before().get(at.getKey()));
  }

  /** Branches have their own values for the first accounts. */
  private static boolean isOrdinary(Write write) {
    return write.legs().getFirst().account() > 10;
  }

  private Event.OwnWrite ownWrite() {
    return last(Event.OwnWrite.class, write -> write.outcome() == Outcome.ACKNOWLEDGED);
  }

  private Write lastWrite(Predicate<Write> chosen) {
    return last(Write.class, chosen.and(write -> !write.positions().isEmpty()));
  }

  /** Takes a quick write: changing a slow one could end a finding as it adds one. */
  private void changeWrite(UnaryOperator<Write> change) {
    Write write = lastWrite(candidate -> candidate.slowest().millis() < 100);
    replace(write, change.apply(write));
  }

  private void changeAccount(Read read, long id, UnaryOperator<Account> change) {
    changeRows(
        read,
        row ->
            row instanceof Account account && account.account() == id
                ? change.apply(account)
                : row);
  }

  private void changeRows(Read read, UnaryOperator<Row> change) {
    replace(
        read,
        new Read(
            read.database(),
            read.connection(),
            read.span(),
            read.extent(),
            read.before(),
            read.after(),
            read.rows().stream().map(change).toList()));
  }

  private void replace(Event old, Event replacement) {
    events.set(events.lastIndexOf(old), replacement);
  }

  private <T extends Event> T last(Class<T> kind, Predicate<T> chosen) {
    return events.reversed().stream()
        .filter(kind::isInstance)
        .map(kind::cast)
        .filter(chosen)
        .findFirst()
        .orElseThrow();
  }

  private static Account with(Account row, long balance, long amount, long owner, long stamp) {
    return new Account(
        row.account(),
        row.version(),
        balance,
        amount,
        row.trail(),
        owner,
        row.epoch(),
        row.heads(),
        stamp);
  }

  private static Write with(
      Write write, Span slowest, Outcome outcome, Failure failure, Map<Integer, Long> positions) {
    return new Write(
        write.id(),
        write.connection(),
        write.span(),
        slowest,
        write.legs(),
        outcome,
        failure,
        write.returned(),
        positions);
  }
}
