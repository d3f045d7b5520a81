package io.anabranch.branching.verify;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.feed.Feeder;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.schema.Table;
import io.anabranch.net.Done;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeReader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the verifications of one leader's term. A new leader starts again those that are asked for.
 */
public final class Verifier {
  private static final int MAX_RUNNING = 4;

  /**
   * Production's view is lost whenever its leader changes, and the shard is then verified afresh.
   */
  private static final int MAX_TRIES = 5;

  private static final int MAX_REMEMBERED = 64;
  private static final Duration MEETING_PATIENCE = Duration.ofSeconds(45);

  private record Job(Findings findings, CompletableFuture<Done> done, int tries) {}

  /** The shard at the position that production pinned. */
  private record Scene(
      FeedRequests.Pinned pinned,
      Branch branch,
      LogTail applied,
      Tables mirror,
      History history,
      Snapshot snapshot) {}

  private final MirrorHost host;
  private final ProductionLink production;
  private final Feeder feeder;
  private final LinkedHashMap<Long, Job> jobs = new LinkedHashMap<>();

  public Verifier(MirrorHost host, ProductionLink production, Feeder feeder) {
    this.host = host;
    this.production = production;
    this.feeder = feeder;
  }

  /** Starts or watches a verification. For the loop. */
  public CompletableFuture<BranchRequests.Verification> watch(BranchRequests.Verify request) {
    Branch branch = host.data().started(request.branch());
    if (host.data().lost().awaitsRowsOf(branch)) {
      return awaitBuilt(request);
    }
    host.data().lost().requireRowsOf(branch);
    Job known = jobs.get(request.verificationId());
    if (known == null && !isBuilt(request.branch())) {
      Trees.failure(host.data().store(), branch.trees())
          .ifPresent(failure -> {
            throw new SqlException(
                SqlState.INSUFFICIENT_RESOURCES,
                "the branch could not build its tables: " + failure);
          });
      return awaitBuilt(request);
    }
    Job job = known != null ? known : start(request, 1);
    return host.waiters()
        .until(job.done()::isDone, Duration.ofMillis(request.waitMillis()))
        .thenApply(_ -> {
          if (job.done().isCompletedExceptionally()) {
            jobs.remove(request.verificationId());
            if (!isBuilt(request.branch())) {
              return new Findings().report(false);
            }
            if (job.tries() < MAX_TRIES) {
              return start(request, job.tries() + 1).findings().report(false);
            }
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "the verification was interrupted: "
                    + Futures.cause(job.done().exceptionNow()).getMessage());
          }
          return job.findings().report(job.done().isDone());
        });
  }

  private CompletableFuture<BranchRequests.Verification> awaitBuilt(BranchRequests.Verify request) {
    return host.waiters()
        .until(() -> isBuilt(request.branch()), Duration.ofMillis(request.waitMillis()))
        .thenApply(_ -> new Findings().report(false));
  }

  /** It is the built tables that are verified, so it waits for them, also after a lost mirror. */
  private boolean isBuilt(DatabaseId id) {
    Branch branch = host.data().branch(id);
    return branch == null
        || (branch.isBuilt(host.data().store())
            && host.data().store().absentTrees().isEmpty()
            && !host.data().lost().awaitsRowsOf(branch));
  }

  private Job start(BranchRequests.Verify request, int tries) {
    if (jobs.values().stream().filter(job -> !job.done().isDone()).count() >= MAX_RUNNING) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "at most %d branches can be verified at once".formatted(MAX_RUNNING));
    }
    if (jobs.size() >= MAX_REMEMBERED) {
      jobs.values().removeIf(job -> job.done().isDone());
    }
    Findings findings = new Findings();
    Job job =
        new Job(
            findings,
            meet(request.branch())
                .thenCompose(
                    scene -> host.scheduler().spawn("verify", () -> verify(scene, findings))),
            tries);
    jobs.put(request.verificationId(), job);
    job.done().whenCompleteAsync((_, _) -> host.waiters().check(), host.shard().loop());
    return job;
  }

  private CompletableFuture<Scene> meet(DatabaseId id) {
    CompletableFuture<Scene> scene = new CompletableFuture<>();
    host.shard()
        .loop()
        .schedule(
            MEETING_PATIENCE,
            () ->
                scene.completeExceptionally(
                    new IllegalStateException("the mirror did not catch up with production")));
    feeder.meetProduction(pinned -> {
      MirrorData data = host.data();
      Branch branch = data.branch(id);
      if (branch == null) {
        scene.completeExceptionally(MirrorData.noSuchBranch());
      } else if (!scene.isDone()) {
        scene.complete(
            new Scene(
                pinned,
                branch,
                data.applied(branch),
                data.tables().current(),
                new History(new TreeMap<>(data.history().changes()), data.rules()),
                data.store().snapshot()));
      }
    });
    return scene;
  }

  private Done verify(Scene scene, Findings findings) {
    Scanner scanner = new Scanner(host.scheduler());
    try (Snapshot snapshot = scene.snapshot()) {
      CompletableFuture<Done> source =
          host.scheduler()
              .spawn(
                  "verify-source",
                  () -> {
                    againstProduction(
                        scene, new SourceCheck(production, scene.pinned(), scanner, findings));
                    return Done.DONE;
                  })
              .whenComplete((_, _) -> production.tell(new FeedRequests.Unpin(scene.pinned().id())));
      try {
        for (Table table : scene.branch().schema().tables()) {
          BaseTable base = scene.branch().base().tables().get(table.id());
          if (base != null) {
            BaseTable built =
                base.built(scene.branch().baseTrees(snapshot))
                    .orElseThrow(() -> new IllegalStateException("the branch was edited"));
            new DerivationCheck(table, built, scene.branch().baseTrees(snapshot), scanner, findings)
                .run();
            new AmbiguityCheck(
                    table,
                    base,
                    scene.history().undoneBy(scene.branch(), table.id()),
                    scanner,
                    findings)
                .run(scene.branch().baseTrees(snapshot));
            new OverlayCheck(scene.branch(), table, built, snapshot, scanner, findings).run();
          }
        }
      } finally {
        host.scheduler().await(source);
      }
    }
    return Done.DONE;
  }

  private void againstProduction(Scene scene, SourceCheck check) {
    Branch branch = scene.branch();
    Optional<Rewind> rewind =
        feeder.diverged()
            ? Optional.empty()
            : Rewind.read(production, scene.applied(), branch.hold(), scene.pinned().position());
    check.findings().start(scene.applied().position(), rewind.isPresent());
    for (Table table : scene.mirror().schema().tables()) {
      TreeReader mirror = scene.snapshot().tree(scene.mirror().placement(table.id()).rows(), null);
      BaseTable base = branch.base().tables().get(table.id());
      if (base != null
          && !branch.overlay().pinned().containsKey(table.id())
          && branch.hold() != null
          && rewind.isPresent()) {
        check.held(
            table,
            mirror,
            rewind.get(),
            branch.baseTrees(scene.snapshot()).open(base.sourceRows()));
      } else if (base != null) {
        check.mirror(table, mirror);
      }
    }
  }
}
