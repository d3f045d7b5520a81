package io.anabranch.checker.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/**
 * Merges one edition of the orders after another, and reverts most. Afterwards it reads the merged
 * branch, and one from before the merge.
 */
public final class OrderMerges {
  private static final int REFUSED = 3;
  private static final int DIFFERENCE_FOUND = 4;
  private final Orders orders;
  private final LargeTable large;
  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final Client production;
  private final RandomGenerator random;
  private final Semaphore reverts = new Semaphore(0);
  private OrderEdition current;
  private int editions;

  OrderMerges(
      Orders orders,
      LargeTable large,
      Commands commands,
      Tables tables,
      History history,
      URI url,
      RandomGenerator random) {
    this.orders = orders;
    this.large = large;
    this.commands = commands;
    this.tables = tables;
    this.history = history;
    this.random = random;
    production = new Client(Event.PRODUCTION, url, tables, history);
    current = OrderEdition.first(orders.name());
  }

  void create(Session session) throws SQLException {
    history.add(current.schema());
    for (String sql : current.ddl()) {
      session.execute(sql);
    }
  }

  /** Returns as the command of the next revert that nothing blocks is being started. */
  public void awaitRevert() {
    reverts.drainPermits();
    if (!Uninterruptibles.tryAcquireUninterruptibly(reverts, Patience.LIMIT)) {
      throw new Patience.Exhausted("the next revert");
    }
  }

  void runOne() {
    OrderEdition before = current;
    OrderEdition next = before.next(++editions, random);
    history.add(next.schema());
    String older = "before" + editions;
    String merged = "orders" + editions;
    // Without an edit of its own, a rewrite would rebase this branch instead of holding it.
    create(older, "CREATE INDEX IF NOT EXISTS by_birth ON " + orders.name() + " (born)");
    create(merged, String.join("; ", next.ddl()));
    commands.insist("merge", "request", merged);
    commands.insist("merge", "approve", merged);
    switchTo(next, false, "merge", "apply", merged);

    Patience.sleep(random.nextInt(3000));
    switch (random.nextInt(6)) {
      case 0 -> {}
      case 1 -> commands.insist("merge", "finish", merged);
      default -> {
        next.misfit().ifPresent(state -> revertAgainst(state, merged));
        reverts.release();
        switchTo(before, true, "merge", "revert", merged, "--discard-new-data");
      }
    }
    inspect(merged, next);
    if (current.equals(before) || next.inPlace()) {
      inspect(older, before);
    }
    for (String branch : List.of(merged, older)) {
      commands.insist(answer -> answer.errorKind().equals("not_found"), "branch", "drop", branch);
    }
  }

  void close() {
    production.close();
  }

  private void create(String branch, String ddl) {
    commands.insist(
        answer -> answer.errorKind().equals("already_exists"), "branch", "create", branch);
    commands.insist("branch", "wait", branch);
    try (var client = new Client(branch, commands.url(branch), tables, history)) {
      client.alter(ddl);
    }
  }

  private void switchTo(OrderEdition edition, boolean byRevert, String... command) {
    long start = Span.now();
    commands.insist(command);
    history.add(
        new Event.Edition(
            Event.Order.TABLE, edition.schema().edition(), Span.since(start), byRevert));
    current = edition;
  }

  private void revertAgainst(String misfit, String branch) {
    production.alter(orders.insertMisfit(misfit));
    Tool.Answer answer =
        commands.insist(
            it -> it.exitCode() == REFUSED, "merge", "revert", branch, "--discard-new-data");
    history.add(new Event.RevertAgainstMisfit(branch, !answer.ok()));
    production.alter(orders.deleteMisfit());
  }

  /** A row that moves between shards is whole only on a paused branch. */
  private void inspect(String branch, OrderEdition edition) {
    long start = Span.now();
    commands.insist("branch", "wait", branch);
    commands.insist("branch", "pause", branch);
    Span cut = Span.since(start);
    try (var session = new Session(commands.url(branch))) {
      for (boolean byIndex : List.of(false, true)) {
        history.add(
            new Event.BranchOrders(
                branch,
                cut,
                edition.schema().edition(),
                edition.equals(current),
                Patience.get(branch, () -> orders.read(branch, session, byIndex))));
      }
      Patience.until("a count on " + branch, () -> large.count(branch, session, false));
    }
    commands.insist(answer -> answer.exitCode() == DIFFERENCE_FOUND, "branch", "verify", branch);
  }
}
