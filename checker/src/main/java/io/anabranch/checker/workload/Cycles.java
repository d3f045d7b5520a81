package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Generation;
import io.anabranch.checker.history.Event.Leg;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Branches, alters and merges, again and again. Beside each cycle's branch stands a steady one,
 * which takes own writes and lives through the merges, until a rebase would change its key. There
 * may also be an untouched one, which is only read, and so is rebased by itself after a rewrite.
 */
public final class Cycles {
  /** The steady branch writes accounts below this, which production writes most. */
  private static final int OWN_ACCOUNTS = 9;

  private static final int FIRST_OWN_ACCOUNT = 2;

  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final Client production;
  private final SplittableRandom random;
  private Generation current = new Generation(0, 0, false, false);
  private int generations;
  private final boolean withUntouched;
  private @Nullable Steady steady;

  /** Whether the steady branch could not be rebased, so that a new one must take its place. */
  private boolean steadyIsLeftBehind;

  /** The last cycle's reads of its branches, which go on while the next one prepares its merge. */
  private CompletableFuture<Void> inspection = CompletableFuture.completedFuture(null);

  private volatile Course favoured = Course.ANY;
  private final AtomicInteger branches = new AtomicInteger();
  private final AtomicInteger writtenBranches = new AtomicInteger();
  private final AtomicInteger applied = new AtomicInteger();
  private final AtomicInteger merges = new AtomicInteger();
  private final AtomicInteger swaps = new AtomicInteger();

  /** How a cycle goes. */
  public enum Course {
    ANY,
    /** Every branch is dropped first, so that the mirror is copied again. */
    SEEDED,
    DIRECT,
    /** Direct, and the primary keys stay, so that the rows need no sorting. */
    SAME_KEYS,
    POSTPONED,
    CANCELLED,
    /** A cancel races with the swap. */
    RACED,
    /** A client keeps writing a row that the new schema forbids. */
    CONTESTED,
    /** A second branch makes a conflicting edit, and must be refused. */
    RIVALLED
  }

  private record Steady(Branch branch, Optional<Branch> untouched, Crew crew, boolean rekeyed) {}

  Cycles(
      Commands commands,
      Tables tables,
      History history,
      Client production,
      SplittableRandom random,
      boolean withUntouched) {
    this.withUntouched = withUntouched;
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

  /** Counts the branches that have become ready. */
  public int branches() {
    return branches.get();
  }

  /** Counts the steady branches that have taken a write, which needs the largest table. */
  public int writtenBranches() {
    return writtenBranches.get();
  }

  /** Counts the merges that have been applied, or are just about to be. */
  public int applied() {
    return applied.get();
  }

  /** Counts the merges that have ended. */
  public int merges() {
    return merges.get();
  }

  /** Counts the merges that have ended with the new schema in production. */
  public int swaps() {
    return swaps.get();
  }

  void runOne() {
    Course drawn = Course.values()[random.nextInt(1, Course.values().length)];
    if (drawn == Course.SEEDED || favoured == Course.SEEDED) {
      dropSteady();
    } else if (steadyIsLeftBehind) {
      replaceSteady();
    }
    Branch bystander = steady().branch();
    Optional<Branch> untouched = steady().untouched();
    Generation next = drawGeneration(drawn);
    boolean paused = random.nextInt(4) == 0;
    Branch branch = create("change" + next.number(), paused);
    branch.alter(current, next);
    if (paused || random.nextBoolean()) {
      branch.resume(branch.pause());
    }
    var merge = new Merge(branch, next.number(), commands, history);

    inspection.join();
    List<Long> held = random.nextInt(3) == 0 ? bystander.pause() : List.of();
    Generation before = current;
    long allowed = Span.now();
    applied.incrementAndGet();
    if (finish(merge, next.number(), favoured == Course.ANY ? drawn : favoured)) {
      current = next;
      swaps.incrementAndGet();
    }
    merges.incrementAndGet();

    Generation after = current;
    boolean rebases = after.epoch() > before.epoch() || random.nextInt(3) == 0;
    boolean changesKey = after.rekeyed() != steady().rekeyed();
    steadyIsLeftBehind = rebases && changesKey;
    inspection =
        CompletableFuture.allOf(
            inBackground(() -> inspectMerged(branch, before, after)),
            inBackground(
                () -> untouched.ifPresent(it -> inspectUntouched(it, allowed, before, after))),
            inBackground(
                () -> inspectBystander(bystander, held, rebases ? after : null, changesKey)));
  }

  /** Stops the steady branch's client, which a cycle that broke down has left running. */
  void abandon() {
    if (steady != null) {
      steady.crew().close();
    }
  }

  void finish() {
    dropSteady();
    production.close();
  }

  private Generation drawGeneration(Course drawn) {
    boolean keepsKeys = drawn == Course.SAME_KEYS || favoured == Course.SAME_KEYS;
    return new Generation(
        ++generations,
        current.epoch() + (random.nextInt(4) == 0 ? 1 : 0),
        current.renamed() ^ random.nextBoolean(),
        current.rekeyed() ^ (random.nextInt(3) == 0 && !keepsKeys));
  }

  private void inspectMerged(Branch branch, Generation before, Generation after) {
    if (after.rekeyed() != before.rekeyed()) {
      String schema = commands.insist("schema", Event.PRODUCTION).get("sql").asText();
      history.add(new Event.PrimaryKey(after.number(), tables.primaryKey(schema)));
    }
    branch.catchUp();
    branch.drop();
  }

  private static void inspectUntouched(
      Branch untouched, long allowed, Generation before, Generation after) {
    if (after.epoch() > before.epoch()) {
      untouched.followRewrite(allowed, after.number());
    }
    untouched.catchUp();
  }

  private static void inspectBystander(
      Branch bystander, List<Long> held, @Nullable Generation newBase, boolean changesKey) {
    if (!held.isEmpty()) {
      bystander.resume(held);
    }
    if (newBase != null && changesKey) {
      bystander.failToRebase();
      return;
    }
    if (newBase != null) {
      bystander.rebase(newBase.number());
    }
    bystander.catchUp();
    if (held.isEmpty()) {
      bystander.resume(bystander.pause());
    }
  }

  private static CompletableFuture<Void> inBackground(Runnable work) {
    return CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start);
  }

  private boolean finish(Merge merge, int generation, Course course) {
    return switch (course) {
      case ANY, SEEDED, DIRECT, SAME_KEYS -> {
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
      // Without an own row, a rewrite would rebase the branch instead of holding it.
      Patience.until("a first own write", () -> client.writeOwn(FIRST_OWN_ACCOUNT));
      writtenBranches.incrementAndGet();
      crew.repeat(
          "branch client",
          20,
          () -> {
            if (own.nextInt(3) == 0) {
              client.writeOwn(own.nextInt(FIRST_OWN_ACCOUNT, OWN_ACCOUNTS));
            } else {
              client.read(tables.skewed(own));
            }
          },
          client::close);
      steady =
          new Steady(
              branch,
              withUntouched ? Optional.of(startUntouched(crew)) : Optional.empty(),
              crew,
              current.rekeyed());
    }
    return steady;
  }

  private Branch startUntouched(Crew crew) {
    Branch branch = create("untouched" + generations, false);
    Client reader = branch.connect();
    SplittableRandom accounts = random.split();
    crew.repeat("untouched reader", 20, () -> reader.read(tables.skewed(accounts)), reader::close);
    return branch;
  }

  private void dropSteady() {
    inspection.join();
    if (steady != null) {
      drop(steady);
      steady = null;
    }
  }

  /** The new one comes first, so that the mirror stays. */
  private void replaceSteady() {
    Steady old = steady();
    steady = null;
    steady();
    inspection.join();
    drop(old);
  }

  private static void drop(Steady old) {
    old.crew().close();
    old.branch().drop();
    old.untouched().ifPresent(Branch::drop);
  }

  private Branch create(String name, boolean paused) {
    var branch =
        new Branch(
            tables.prefix() + "_" + name, current.number(), paused, commands, tables, history);
    branches.incrementAndGet();
    return branch;
  }
}
