package io.anabranch.shard.switching;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.SwitchRequests.Wait;
import io.anabranch.raft.StateMachine.HandoverCause;
import io.anabranch.shard.commit.Cuts;
import io.anabranch.shard.state.NameChanges;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.Rewrites;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the catalog's {@link SwitchRequests}. */
public final class Switches {
  private static final int MAX_WATCH_MILLIS = 10_000;

  /** Raft gives a handover up before this. */
  private static final Duration HANDOVER_TIME = Duration.ofMillis(300);

  /** A look visits every tree, so the next waits this many times as long as the last one took. */
  private static final int LOOK_SPACING = 10;

  private static final Duration LONGEST_LOOK = Duration.ofMillis(10);

  private record Watcher(SwitchKey key, CompletableFuture<Void> woken) {}

  private final ShardTerm term;
  private final Gates gates;
  private final Cuts cuts;
  private final Transactions transactions;
  private final Readiness readiness;
  private final MisfitSearches searches;
  private final Riders riders;
  private final Cargoes cargoes;
  private final SwitchTurns begins;
  private final SwitchTurns commits;
  private final List<Watcher> watchers = new ArrayList<>();
  private final Map<DatabaseId, CompletableFuture<Void>> arming = new HashMap<>();
  private int handovers;
  private boolean lookDue;
  private long lookNanos;

  public Switches(
      ShardTerm term,
      Transactions transactions,
      Gates gates,
      Cuts cuts,
      ReplicaSurvey survey,
      Riders riders,
      Cargoes cargoes) {
    this.riders = riders;
    this.cargoes = cargoes;
    this.term = term;
    this.begins = new SwitchTurns(term);
    this.commits = new SwitchTurns(term);
    this.gates = gates;
    this.cuts = cuts;
    this.transactions = transactions;
    transactions.onLargeCommitEnded(this::changed);
    this.readiness = new Readiness(term, survey, this::changed);
    this.searches = new MisfitSearches(term, gates, readiness);
  }

  public CompletableFuture<Progress> begin(SwitchRequests.Begin request) {
    term.database(request.database());
    if (!request.database().equals(DatabaseId.PRODUCTION)) {
      // A statement waits for each step from here on, and fills would keep the machine full.
      term.shard().scheduler().budget().awaitedWorkRuns();
    }
    return begins.take(
        new SwitchKey(request.database(), request.switchId()),
        () ->
            term.onLoop(term.shard().scheduler().offload(request::plan))
                .thenCompose(plan -> prepare(plan).thenCompose(_ -> beginPrepared(request, plan))));
  }

  /**
   * Does off the loop what it can of the next step's work, which grows with the number of tables.
   * The results are remembered with the plan, or by the role.
   */
  private CompletableFuture<?> prepare(SwitchPlan plan) {
    Runnable preparation = term.shard().role().prepareSwitch(plan);
    return term.onLoop(
        term.shard()
            .scheduler()
            .offload(() -> {
              Wire.encode(SwitchPlan.class, plan);
              NameChanges.in(plan.change());
              Rewrites.in(plan.change());
              preparation.run();
              return Done.DONE;
            }));
  }

  private CompletableFuture<Progress> beginPrepared(SwitchRequests.Begin request, SwitchPlan plan) {
    DatabaseId id = request.database();
    var key = new SwitchKey(id, request.switchId());
    term.database(id);
    if (record(key).phase() != Phase.UNKNOWN) {
      return report(key);
    }
    Predicate<SwitchKey> superseded =
        other ->
            other.database().equals(id)
                && other.id() < key.id()
                && !plan.earlier().contains(other.id());
    Attempt earlier = gates.attempt(id);
    if (earlier != null && superseded.test(earlier.key())) {
      earlier.object();
      return earlier
          .over()
          .thenCompose(_ -> term.settled())
          .thenCompose(_ -> beginPrepared(request, plan));
    }
    for (SwitchRecord old : term.state().switchesOf(id).supersededBy(key.id(), plan)) {
      term.propose(new ShardCommand.Cancel(id, old.switchId(), term.epochMillis()));
    }
    forget(superseded);
    return term.propose(new ShardCommand.Begin(id, key.id(), plan, term.epochMillis()))
        .thenCompose(_ -> {
          if (record(key).phase() == Phase.UNKNOWN) {
            return CompletableFuture.completedFuture(
                Progress.of(Phase.FAILED, whyNot(request, plan)));
          }
          gates.forget(superseded);
          Failpoints.reach("switch.begun");
          return progress(key);
        });
  }

  private String whyNot(SwitchRequests.Begin request, SwitchPlan plan) {
    int shard = term.shard().shard();
    long version = term.database(request.database()).schema().version();
    return version == plan.fromVersion()
        ? "shard %d has another change of the same tables under way".formatted(shard)
        : "shard %d has schema version %d, not %d".formatted(shard, version, plan.fromVersion());
  }

  public CompletableFuture<Progress> pause(SwitchRequests.Pause request) {
    term.database(request.database());
    if (!request.paused()) {
      readiness.resumed(new SwitchKey(request.database(), request.switchId()));
    }
    return term.propose(
            new ShardCommand.Pause(request.database(), request.switchId(), request.paused()))
        .thenCompose(_ -> progress(new SwitchKey(request.database(), request.switchId())));
  }

  public CompletableFuture<Done> makeWay(SwitchRequests.MakeWay request) {
    transactions.stager().makeWay(request.database());
    return CompletableFuture.completedFuture(Done.DONE);
  }

  public CompletableFuture<Progress> watch(SwitchRequests.Watch request) {
    var key = new SwitchKey(request.database(), request.switchId());
    var watcher = new Watcher(key, new CompletableFuture<>());
    if (request.waitMillis() <= 0 || !underWay(watcher)) {
      return report(key);
    }
    watchers.add(watcher);
    Loop.Timer timer =
        term.schedule(
            Duration.ofMillis(Math.min(request.waitMillis(), MAX_WATCH_MILLIS)),
            () -> watcher.woken().complete(null));
    return watcher
        .woken()
        .thenCompose(_ -> {
          timer.cancel();
          watchers.remove(watcher);
          return report(key);
        });
  }

  public CompletableFuture<Progress> arm(SwitchRequests.Arm request) {
    SwitchPlan plan = term.state().switchOf(request.database(), request.switchId()).plan();
    return plan == null
        ? armPrepared(request)
        : prepare(plan).thenCompose(_ -> armPrepared(request));
  }

  private CompletableFuture<Progress> armPrepared(SwitchRequests.Arm request) {
    DatabaseId id = request.database();
    CompletableFuture<Void> obstacle = arming.get(id);
    if (obstacle == null && id.equals(DatabaseId.PRODUCTION)) {
      // No cut may fall inside a swap.
      obstacle = cuts.obstacle();
    }
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> armPrepared(request));
    }
    Attempt other = gates.attempt(id);
    if (other != null && !other.is(request.switchId(), request.attempt())) {
      return armAfter(other, request);
    }
    var key = new SwitchKey(id, request.switchId());
    SwitchRecord record = record(key);
    if (other != null
        || phase(key) != Phase.READY
        || request.attempt() <= record.attempt()
        || term.database(id).schema().version() < request.schemaVersion()
        || !searches.readyForAttempt(key)) {
      return vote(request);
    }
    var done = new CompletableFuture<Void>();
    arming.put(id, done);
    long rows = scanned(key, readiness.progress(key, Phase.READY, null, 0)).rowsTotal();
    Attempt attempt = gates.start(id, record, request.attempt());
    Cargo cargo = request.cargo();
    return (cargo == null
            ? CompletableFuture.<Void>completedFuture(null)
            : attempt.load(cargoes, record, cargo))
        .thenCompose(_ -> attempt.arm(rows, () -> searches.forAttempt(key)))
        .whenComplete((_, _) -> {
          arming.remove(id);
          term.later(() -> done.complete(null));
          if (cargo != null) {
            attempt.over().thenCompose(_ -> term.settled()).thenRun(this::settleCargoes);
          }
        })
        .thenCompose(_ -> vote(request))
        .exceptionallyCompose(failure ->
            cargo != null && Futures.cause(failure) instanceof SqlException broken
                ? vote(request)
                    .thenApply(vote ->
                        vote.failing(
                            broken.getMessage()
                                + (broken.detail() == null ? "" : ". " + broken.detail())))
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * Lets go of the rows of each attempt that has ended here. One that ended before its vote,
   * perhaps under an earlier leader, is first barred from ever arming.
   */
  public void settleCargoes() {
    for (Prepared record : List.copyOf(term.state().prepared().all().values())) {
      Prepared.Rider rider = record.rider();
      if (rider != null && rider.carried() != null && !rider.swapped()) {
        var key = new SwitchKey(record.database(), rider.switchId());
        long attempt = rider.carried().attempt();
        Attempt live = gates.attempt(key.database());
        if (record(key).active()
            && record(key).attempt() < attempt
            && (live == null || !live.is(key.id(), attempt))) {
          term.propose(new ShardCommand.Disarm(key.database(), key.id(), attempt, 0))
              .thenRun(riders::settle);
        }
      }
    }
    riders.settle();
  }

  public CompletableFuture<Outcome> decide(SwitchRequests.Decide request) {
    if (term.shard().shard() != SwitchRequests.DECISION_SHARD) {
      throw new IllegalArgumentException(
          "shard " + term.shard().shard() + " holds no decision records");
    }
    Failpoints.reach("switch.deciding");
    return term.propose(
            new ShardCommand.Decide(
                request.database(), request.switchId(), request.attempt(), request.proposed()))
        .thenApply(_ -> {
          Failpoints.reach("switch.decided");
          Outcome outcome =
              term.state()
                  .switchOf(request.database(), request.switchId())
                  .outcome(request.attempt());
          Attempt attempt = gates.attempt(request.database());
          if (outcome == Outcome.ABORT
              && attempt != null
              && attempt.is(request.switchId(), request.attempt())) {
            attempt.finish(outcome);
          }
          return outcome;
        });
  }

  /** Production takes no turn: once one shard has swapped, writes wait for the others to. */
  public CompletableFuture<Progress> finish(SwitchRequests.Finish request) {
    return request.outcome() == Outcome.COMMIT && !request.database().equals(DatabaseId.PRODUCTION)
        ? commits.take(
            new SwitchKey(request.database(), request.switchId()), () -> finishNow(request))
        : finishNow(request);
  }

  private CompletableFuture<Progress> finishNow(SwitchRequests.Finish request) {
    DatabaseId id = request.database();
    var key = new SwitchKey(id, request.switchId());
    Attempt attempt = gates.attempt(id);
    CompletableFuture<?> finished = CompletableFuture.completedFuture(null);
    if (attempt != null && attempt.is(request.switchId(), request.attempt())) {
      attempt.finish(request.outcome());
      finished = attempt.over();
    } else if (request.outcome() == Outcome.ABORT) {
      finished =
          term.propose(
              new ShardCommand.Disarm(
                  id, request.switchId(), request.attempt(), gates.longestBlockMicros(key)));
    } else if (record(key).phase() != Phase.SWAPPED
        && term.shard().shard() != SwitchRequests.DECISION_SHARD) {
      // It may have lost its vote, and compared itself before the decision was made.
      finished = term.agreement().compare(SwitchRequests.DECISION_SHARD);
    }
    return finished
        .thenCompose(_ -> term.settled())
        .thenCompose(_ -> riders.settle())
        .thenCompose(_ -> report(key));
  }

  public CompletableFuture<Progress> cancel(SwitchRequests.Cancel request) {
    DatabaseId id = request.database();
    var key = new SwitchKey(id, request.switchId());
    Failpoints.reach("switch.cancelling");
    return term.propose(new ShardCommand.Cancel(id, request.switchId(), term.epochMillis()))
        .thenCompose(_ -> {
          SwitchRecord record = record(key);
          if (term.shard().role().database(id) == null) {
            return CompletableFuture.completedFuture(Progress.of(Phase.CANCELLED, null));
          }
          if (record.active()) {
            return finish(
                new SwitchRequests.Finish(
                    id, record.switchId(), record.decision().committed(), Outcome.COMMIT));
          }
          Attempt attempt = gates.attempt(id);
          if (attempt != null && attempt.key().equals(key) && record.phase() == Phase.CANCELLED) {
            attempt.end();
          }
          readiness.forget(key::equals);
          Failpoints.reach("switch.cancelled");
          changed();
          return riders.settle().thenCompose(_ -> progress(key));
        });
  }

  /**
   * Keeps a handover and an attempt apart, since a write could otherwise wait for one and then the
   * other. Only a handover that was asked for, or that trouble forces, may fall inside an attempt.
   */
  public CompletableFuture<Boolean> handOver(
      HandoverCause cause, Supplier<CompletableFuture<Boolean>> prepare) {
    if (cause.canWait() && gates.aboutToSwap()) {
      return CompletableFuture.completedFuture(false);
    }
    return prepare
        .get()
        .thenApply(prepared -> {
          if (!prepared || (cause.canWait() && gates.aboutToSwap())) {
            return false;
          }
          Failpoints.reach("switch.handing-over");
          handovers++;
          term.schedule(
              HANDOVER_TIME,
              () -> {
                handovers--;
                changed();
              });
          return true;
        });
  }

  /** Looks again at builds, and at those who watch them, once for many calls. */
  public void changed() {
    if (!lookDue && !watchers.isEmpty()) {
      lookDue = true;
      term.schedule(Duration.ofNanos(lookNanos * LOOK_SPACING), this::wakeWatchers);
    }
  }

  private void wakeWatchers() {
    lookDue = false;
    long start = term.nanos();
    for (Watcher watcher : List.copyOf(watchers)) {
      if (!underWay(watcher)) {
        watcher.woken().complete(null);
      }
    }
    lookNanos = Math.min(term.nanos() - start, LONGEST_LOOK.toNanos());
  }

  /** Frees what is held in memory for a database's switches. */
  public void forget(DatabaseId id) {
    forget(key -> key.database().equals(id));
  }

  private void forget(Predicate<SwitchKey> gone) {
    gates.forget(gone);
    readiness.forget(gone);
    searches.forget(gone);
  }

  /** An earlier attempt must have ended before the next is tried, and a later one refuses this. */
  private CompletableFuture<Progress> armAfter(Attempt other, SwitchRequests.Arm request) {
    if (other.key().id() != request.switchId()
        || record(other.key()).attempt() > request.attempt()) {
      return vote(request);
    }
    other.object();
    return other.over().thenCompose(_ -> term.settled()).thenCompose(_ -> armPrepared(request));
  }

  /** Says ARMED only of the attempt that was asked for. */
  private CompletableFuture<Progress> vote(SwitchRequests.Arm request) {
    var key = new SwitchKey(request.database(), request.switchId());
    return term.confirm()
        .thenCompose(_ -> {
          if (phase(key) == Phase.ARMED && record(key).attempt() != request.attempt()) {
            return CompletableFuture.completedFuture(
                readiness.progress(key, Phase.READY, null, longestBlockMicros(key)));
          }
          return progress(key);
        });
  }

  private boolean underWay(Watcher watcher) {
    Phase phase =
        term.shard().role().database(watcher.key().database()) == null
            ? Phase.CANCELLED
            : phase(watcher.key());
    return phase == Phase.BUILDING || phase == Phase.VERIFYING;
  }

  private SwitchRecord record(SwitchKey key) {
    return term.state().switchOf(key.database(), key.id());
  }

  private Phase phase(SwitchKey key) {
    term.database(key.database());
    Phase logged = record(key).phase();
    if (logged != Phase.BUILDING) {
      return logged;
    }
    if (gates.charges().failure(key).isPresent()) {
      return Phase.FAILED;
    }
    Phase built = readiness.phase(key);
    return built == Phase.READY && obstacleToArming(key.database()) != null
        ? Phase.VERIFYING
        : built;
  }

  private @Nullable Wait obstacleToArming(DatabaseId id) {
    // Until a large commit is drained the shadows lack its rows, and may show misfits that are
    // none.
    if (gates.putOffByLargeCommit(id)) {
      return Wait.LARGE_COMMIT;
    }
    return handovers > 0 ? new Wait(1, "a change of leader to end") : null;
  }

  private CompletableFuture<Progress> report(SwitchKey key) {
    return term.confirm().thenCompose(_ -> progress(key));
  }

  private CompletableFuture<Progress> progress(SwitchKey key) {
    Phase phase = phase(key);
    SwitchRecord record = record(key);
    long block = longestBlockMicros(key);
    String unpaid = gates.charges().failure(key).orElse(null);
    if (unpaid != null && (phase == Phase.FAILED || phase == Phase.CANCELLED)) {
      searches.forget(key::equals);
      return CompletableFuture.completedFuture(Progress.of(phase, unpaid));
    }
    if (!record.active()) {
      searches.forget(key::equals);
      long rows = record.rows();
      return CompletableFuture.completedFuture(
          new Progress(
              phase, rows, rows, 0, Misfit.Listing.NONE, record.position(), block, null, null));
    }
    Wait obstacle =
        phase == Phase.VERIFYING && readiness.phase(key) == Phase.READY
            ? obstacleToArming(key.database())
            : null;
    Progress built = readiness.progress(key, phase, obstacle, block);
    if (phase != Phase.READY) {
      return CompletableFuture.completedFuture(scanned(key, built));
    }
    return searches
        .report(key)
        .thenApply(
            found -> found.map(scanned(key, built)::with).orElseGet(() -> searching(key, built)));
  }

  /** A new foreign key may build nothing, and still reads its table. */
  private Progress scanned(SwitchKey key, Progress built) {
    return built.withRowsAtLeast(gates.orphans().rowsRead(key));
  }

  private Progress searching(SwitchKey key, Progress built) {
    return new Progress(
        Phase.VERIFYING,
        built.rowsCopied(),
        built.rowsTotal(),
        built.bytesCopied(),
        Misfit.Listing.NONE,
        0,
        built.longestBlockMicros(),
        null,
        gates.orphans().takeSetback(key)
            ? Wait.NEW_SEARCH
            : new Wait(1, "a search for rows that do not fit"));
  }

  private long longestBlockMicros(SwitchKey key) {
    return Math.max(record(key).longestBlockMicros(), gates.longestBlockMicros(key));
  }
}
