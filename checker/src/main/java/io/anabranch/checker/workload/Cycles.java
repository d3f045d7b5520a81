package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Generation;
import io.anabranch.checker.history.Event.Leg;
import io.anabranch.checker.history.History;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Branches, alters and merges, again and again. Beside each cycle's branch stands a steady one,
 * which takes own writes and lives through the merges.
 */
public final class Cycles {
  /** The steady branch writes accounts below this, which production writes most. */
  private static final int OWN_ACCOUNTS = 9;

  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final Client production;
  private final SplittableRandom random;
  private Generation current = new Generation(0, 0, false, false);
  private int generations;
  private @Nullable Steady steady;
  private volatile Course favoured = Course.ANY;
  private final AtomicInteger milestones = new AtomicInteger();

  /** How a cycle goes. */
  public enum Course {
    ANY,
    /** Every branch is dropped first, so that the mirror is copied again. */
    SEEDED,
    DIRECT,
    POSTPONED,
    CANCELLED,
    /** A cancel races with the swap. */
    RACED,
    /** A client keeps writing a row that the new schema forbids. */
    CONTESTED,
    /** A second branch makes a conflicting edit, and must be refused. */
    RIVALLED
  }

  private record Steady(Branch branch, Crew crew) {}

  Cycles(
      Commands commands,
      Tables tables,
      History history,
      Client production,
      SplittableRandom random) {
    this.commands = commands;
    this.tables = tables;
    this.history = history;
    this.production = production;
    this.random = random;
    history.add(current);
  }

  /** Makes the coming cycles take one course, so that a fault aimed at it need not wait. */
  public void favour(Course course) {
    favoured = course;
  }

  /** Counts the branches that have become ready and the merges that have ended. */
  public int milestones() {
    return milestones.get();
  }

  void runOne() {
    Course drawn = Course.values()[random.nextInt(1, Course.values().length)];
    if (drawn == Course.SEEDED || favoured == Course.SEEDED) {
      dropSteady();
    }
    Branch bystander = steady().branch();
    Generation before = current;
    List<Long> held = random.nextInt(3) == 0 ? bystander.pause() : List.of();
    change(drawn);
    if (!held.isEmpty()) {
      bystander.resume(held);
    }
    if (current.epoch() > before.epoch() || random.nextInt(3) == 0) {
      bystander.rebase(current.number());
    }
    bystander.catchUp();
    if (held.isEmpty()) {
      bystander.resume(bystander.pause());
    }
  }

  void finish() {
    dropSteady();
    production.close();
  }

  private void change(Course drawn) {
    boolean paused = random.nextInt(4) == 0;
    var next =
        new Generation(
            ++generations,
            current.epoch() + (random.nextInt(4) == 0 ? 1 : 0),
            current.renamed() ^ random.nextBoolean(),
            current.rekeyed() ^ (random.nextInt(4) == 0));
    Branch branch = create("change" + next.number(), paused);
    branch.alter(current, next);
    if (paused || random.nextBoolean()) {
      branch.resume(branch.pause());
    }
    var merge = new Merge(branch, next.number(), commands, history);
    boolean merged = finish(merge, next.number(), favoured == Course.ANY ? drawn : favoured);
    milestones.incrementAndGet();
    if (merged && next.rekeyed() != current.rekeyed()) {
      String schema = commands.insist("schema", Event.PRODUCTION).get("sql").asText();
      history.add(new Event.PrimaryKey(next.number(), tables.primaryKey(schema)));
    }
    if (merged) {
      current = next;
    }
    branch.catchUp();
    branch.drop();
  }

  private boolean finish(Merge merge, int generation, Course course) {
    return switch (course) {
      case ANY, SEEDED, DIRECT -> {
        merge.allowSwap();
        yield merge.apply();
      }
      case POSTPONED -> {
        merge.build();
        merge.allowSwap();
        yield merge.swap();
      }
      case CANCELLED -> {
        merge.build();
        yield merge.cancel();
      }
      case RACED -> {
        merge.allowSwap();
        merge.start();
        Patience.sleep(random.nextInt(500));
        yield merge.cancel();
      }
      case CONTESTED -> contest(merge, generation);
      case RIVALLED -> rival(merge);
    };
  }

  private boolean contest(Merge merge, int generation) {
    merge.build();
    merge.allowSwap();
    try (var crew = new Crew(history)) {
      crew.repeat(
          "misfit writer",
          10,
          () -> {
            setAmount(-generation);
            setAmount(0);
          },
          () -> Patience.until("the misfit's repair", () -> setAmount(0)));
      merge.attempt();
    }
    return merge.apply();
  }

  private boolean setAmount(int amount) {
    return production
            .write(List.of(new Leg(tables.accounts() - 1L, 0, amount, false, 0)), 0)
            .outcome()
        == Event.Outcome.ACKNOWLEDGED;
  }

  private boolean rival(Merge merge) {
    var other =
        new Generation(++generations, current.epoch(), current.renamed(), current.rekeyed());
    Branch rival = create("rival" + other.number(), false);
    rival.alter(current, other);
    var second = new Merge(rival, other.number(), commands, history);
    merge.allowSwap();
    boolean merged = merge.apply();
    if (merged) {
      second.applyAgainstConflict();
    } else {
      second.cancel();
    }
    rival.drop();
    return merged;
  }

  private Steady steady() {
    if (steady == null) {
      Branch branch = create("steady" + generations, false);
      var crew = new Crew(history);
      Client client = branch.connect();
      SplittableRandom own = random.split();
      crew.repeat(
          "branch client",
          20,
          () -> {
            if (own.nextInt(3) == 0) {
              client.writeOwn(own.nextInt(2, OWN_ACCOUNTS));
            } else {
              client.read(tables.skewed(own));
            }
          },
          client::close);
      steady = new Steady(branch, crew);
    }
    return steady;
  }

  private void dropSteady() {
    if (steady != null) {
      steady.crew().close();
      steady.branch().drop();
      steady = null;
    }
  }

  private Branch create(String name, boolean paused) {
    var branch =
        new Branch(
            tables.prefix() + "_" + name, current.number(), paused, commands, tables, history);
    milestones.incrementAndGet();
    return branch;
  }
}
