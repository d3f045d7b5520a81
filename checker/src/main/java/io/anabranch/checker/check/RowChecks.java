package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Extent;
import io.anabranch.checker.history.Event.Leg;
import io.anabranch.checker.history.Event.Read;
import io.anabranch.checker.history.Event.Write;
import io.anabranch.checker.history.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares every row that a client saw with the model, at the read's time or position. */
@SuppressWarnings("BadInstanceof") // A pattern tests for null and names the value in one step.
final class RowChecks {
  private final Model model;
  private final Findings findings;
  private final List<Commit> commits;
  private final Map<Long, Life> entries = new LinkedHashMap<>();

  /** The versions of its account from which, and until which, an entry exists. */
  private record Life(long account, long amount, long from, long until) {}

  /** A write that took effect, with the version that it gave each of its accounts. */
  private record Commit(Write write, Map<Long, Long> versions) {}

  RowChecks(Model model, Findings findings) {
    this.model = model;
    this.findings = findings;
    commits = model.committed().stream().map(this::commit).toList();
    for (Commit commit : commits) {
      commit.write().legs().forEach(leg -> noteEntries(commit.write(), leg));
    }
  }

  void check(Events events) {
    for (Events.Sighting sighting : events.sightings()) {
      sighting.rows().forEach(row -> checkValues(row, sighting.source()));
    }
    events.all(Read.class).parallelStream().forEach(this::checkRead);
  }

  private void checkRead(Read read) {
    var accounts = new HashMap<Long, Row.Account>();
    var present = new HashSet<Long>();
    for (Row row : read.rows()) {
      boolean once =
          switch (row) {
            case Row.Account account -> accounts.put(account.account(), account) == null;
            case Row.Entry entry -> present.add(entry.write());
            case Row.Idle _ -> true;
          };
      findings.require(once, Rule.NO_ROW_CHANGED, "twice:", row, read);
    }
    findings.require(
        accounts.size() == (read.extent() == Extent.POINT ? 1 : model.accounts()),
        Rule.NO_ROW_CHANGED,
        accounts.size(),
        "accounts in",
        read);
    findings.require(
        read.extent() == Extent.POINT || read.rows().stream().anyMatch(Row.Idle.class::isInstance),
        Rule.NO_ROW_CHANGED,
        "no idle accounts in",
        read);
    accounts.values().removeIf(row -> row.owner() != 0);
    accounts.values().forEach(row -> checkVersion(row, read));
    if (read.extent() == Extent.SCAN) {
      checkEntriesInFlux(read, present);
    }
    if (read.extent() == Extent.CUT) {
      checkCut(read, accounts, present);
    }
  }

  private Commit commit(Write write) {
    var versions = new HashMap<Long, Long>();
    write
        .legs()
        .forEach(leg ->
            versions.compute(
                leg.account(), (account, _) -> model.timeline(account).versionOf(write)));
    return new Commit(write, Map.copyOf(versions));
  }

  private void noteEntries(Write write, Leg leg) {
    Long version = model.timeline(leg.account()).versionOf(write);
    if (version == null) {
      return;
    }
    if (leg.addsEntry()) {
      entries.put(write.id(), new Life(leg.account(), leg.delta(), version, Long.MAX_VALUE));
    }
    entries.computeIfPresent(
        leg.removesEntry(),
        (_, life) -> new Life(life.account(), life.amount(), life.from(), version));
  }

  private void checkValues(Row row, Event source) {
    boolean right =
        switch (row) {
          case Row.Account account ->
              model.timeline(account.account()).state(account.version())
                      instanceof Timeline.State state
                  && state.balance() == account.balance()
                  && state.amount() == account.amount();
          case Row.Entry entry ->
              entries.get(entry.write()) instanceof Life life
                  && life.account() == entry.account()
                  && life.amount() == entry.amount();
          case Row.Idle idle -> model.hasAllIdleAccounts(idle);
        };
    findings.require(right, Rule.NO_ROW_CHANGED, "no write made", row, source);
  }

  private void checkVersion(Row.Account row, Read read) {
    findings.require(
        !tooNew(row.account(), row.version(), read), ruleFor(read), "too new:", row, read);
    findings.require(
        !tooOld(row.account(), row.version(), read), ruleFor(read), "too old:", row, read);
  }

  private void checkEntriesInFlux(Read read, Set<Long> present) {
    entries.forEach((write, life) -> {
      boolean deleted = life.until() != Long.MAX_VALUE;
      boolean possible =
          present.contains(write)
              ? !tooNew(life.account(), life.from(), read)
                  && !(deleted && tooOld(life.account(), life.until() - 1, read))
              : !tooOld(life.account(), life.from() - 1, read)
                  || (deleted && !tooNew(life.account(), life.until(), read));
      findings.require(
          possible,
          ruleFor(read),
          "the entry of write",
          write,
          life,
          present.contains(write) ? "is in" : "is missing from",
          read);
    });
  }

  private void checkCut(Read read, Map<Long, Row.Account> accounts, Set<Long> present) {
    findings.require(
        read.before().equals(read.after()),
        Rule.BRANCH_EQUALS_MODEL,
        "it moved while paused:",
        read);
    checkEntriesInFlux(read, present);
    entries.forEach((write, life) -> {
      Row.Account row = accounts.get(life.account());
      findings.require(
          row == null
              || present.contains(write)
                  == (life.from() <= row.version() && row.version() < life.until()),
          Rule.TRANSACTIONS_ATOMIC,
          "the tables disagree on write",
          write,
          life,
          read);
    });
    if (accounts.size() == model.accounts()) {
      long total = accounts.values().stream().mapToLong(Row.Account::balance).sum();
      findings.require(total == 0, Rule.TOTALS_CONSERVED, "the balances add up to", total, read);
    }
    checkWritesInCut(read, accounts);
  }

  private void checkWritesInCut(Read read, Map<Long, Row.Account> accounts) {
    var firstMissing = new HashMap<Integer, Write>();
    for (Commit commit : commits) {
      Write write = commit.write();
      boolean inside = false;
      boolean outside = false;
      for (Leg leg : write.legs()) {
        if (accounts.get(leg.account()) instanceof Row.Account row
            && commit.versions().get(leg.account()) instanceof Long version) {
          inside |= version <= row.version();
          outside |= version > row.version();
        }
      }
      findings.require(!(inside && outside), Rule.TRANSACTIONS_ATOMIC, read, "splits", write);
      if (inside && firstMissing.get(write.connection()) instanceof Write earlier) {
        findings.require(false, Rule.CUT_KEEPS_ORDER, read, "has", write, "without", earlier);
      }
      if (outside && write.outcome() == Event.Outcome.ACKNOWLEDGED) {
        firstMissing.putIfAbsent(write.connection(), write);
      }
    }
  }

  /** Returns whether the version certainly did not exist yet, for this read. */
  private boolean tooNew(long account, long version, Read read) {
    Timeline timeline = model.timeline(account);
    return timeline.state(version) instanceof Timeline.State state
        && (state.earliest() > read.span().end()
            || (onBranch(read) && state.lowest() > read.after().get(timeline.shard())));
  }

  /** Returns whether the version had certainly been replaced, for this read. */
  private boolean tooOld(long account, long version, Read read) {
    Timeline timeline = model.timeline(account);
    return timeline.state(version) instanceof Timeline.State state
        && (onBranch(read)
            ? state.next() <= read.before().get(timeline.shard())
            : state.replaced() < read.span().start());
  }

  private static Rule ruleFor(Read read) {
    return onBranch(read)
        ? Rule.BRANCH_EQUALS_MODEL
        : read.extent() == Extent.CUT ? Rule.NO_WRITE_LOST : Rule.LINEARIZABLE;
  }

  private static boolean onBranch(Read read) {
    return !read.database().equals(Event.PRODUCTION);
  }
}
