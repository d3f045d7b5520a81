package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.random.RandomGenerator;

/** Merges, pauses and reverts changes of one side table, whatever the other merges are doing. */
final class SideMerges {
  private static final int REFUSED = 3;
  private static final int DIFFERENCE_FOUND = 4;
  private final SideTable table;
  private final List<String> moreEdits;
  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final RandomGenerator random;
  private int current;
  private int editions;

  SideMerges(
      SideTable table,
      List<String> moreEdits,
      Commands commands,
      Tables tables,
      RandomGenerator random) {
    this.table = table;
    this.moreEdits = moreEdits;
    this.commands = commands;
    this.tables = tables;
    this.history = table.history();
    this.random = random;
  }

  void runOne() {
    int next = ++editions;
    String branch = table.name() + "_" + next;
    prepare(branch, next);
    long allowed = random.nextInt(3) == 0 ? pauseAWhile(branch) : Span.now();
    commands.insist("merge", "apply", branch);
    history.add(new Event.Edition(table.name(), next, Span.since(allowed), false));
    Patience.sleep(random.nextInt(2000));
    switch (random.nextInt(4)) {
      case 0 -> current = next;
      case 1 -> {
        commands.insist("merge", "finish", branch);
        current = next;
      }
      default -> revert(branch);
    }
    commands.insist(answer -> answer.exitCode() == DIFFERENCE_FOUND, "branch", "verify", branch);
    commands.insist(answer -> answer.errorKind().equals("not_found"), "branch", "drop", branch);
  }

  private void prepare(String branch, int edition) {
    commands.insist(
        answer -> answer.errorKind().equals("already_exists"), "branch", "create", branch);
    try (var client = new Client(branch, commands.url(branch), tables, history)) {
      client.alter(table.edit(edition, random.nextInt(3) > 0));
      moreEdits.forEach(client::alter);
    }
    commands.insist("merge", "request", branch);
    commands.insist("merge", "approve", branch);
  }

  /** Returns the time from which the merge may have swapped. A pause may come too late. */
  private long pauseAWhile(String branch) {
    long start = Span.now();
    boolean postponed = random.nextBoolean();
    if (postponed) {
      commands.insist("merge", "apply", branch, "--no-wait", "--postpone-swap");
    } else {
      commands.insist("merge", "apply", branch, "--no-wait");
    }
    if (!commands.insist(answer -> answer.exitCode() == REFUSED, "merge", "pause", branch).ok()) {
      return start;
    }
    Patience.sleep(random.nextInt(500, 4000));
    long resumed = Span.now();
    commands.insist("merge", "resume", branch);
    return resumed;
  }

  private void revert(String branch) {
    long start = Span.now();
    commands.insist("merge", "revert", branch, "--discard-new-data");
    history.add(new Event.Edition(table.name(), current, Span.since(start), true));
  }
}
