package io.anabranch.store.build;

import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.budget.Priority;
import io.anabranch.store.BuildProgress;
import io.anabranch.store.StoreException;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Effort;
import io.anabranch.store.tree.Ledger;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one job running for each build that the store's shape holds. For the loop. */
public final class Builder {
  private static final Logger LOG = LoggerFactory.getLogger(Builder.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

  private static final Duration ANNOUNCEMENT_DELAY = Duration.ofMillis(200);

  /** Small builds do their work on the loop, so more at once would end no sooner. */
  private static final int MOST_SMALL_JOBS = 8;

  private final Rocks rocks;
  private final Ledger ledger;
  private final Loop loop;
  private final Workers workers;
  private final Path folder;
  private final Counter builtRows = Metrics.counter("anabranch.store.build.rows");
  private final Runnable onEnd;
  private final Map<Long, Job> jobs = new ConcurrentHashMap<>();
  private final Map<TreeId, BuildProgress> failures = new HashMap<>();
  private final SequencedSet<Long> queued = new LinkedHashSet<>();

  /** The builds that a pause has stopped, and how far each had come. */
  private final Map<Long, BuildProgress> suspended = new HashMap<>();

  private Set<TreeId> paused = Set.of();
  private int smallJobs;
  private long completedBytes;
  private boolean announcementDue;
  private volatile Runnable listener = () -> {};
  private volatile Priority priority = Priority.AWAITED;
  private volatile boolean stopped;

  /**
   * Makes a builder that works below a folder, and calls back whenever a job has ended and may have
   * left garbage.
   */
  public Builder(
      Rocks rocks, Ledger ledger, Loop loop, Workers workers, Path folder, Runnable onEnd) {
    this.rocks = rocks;
    this.ledger = ledger;
    this.loop = loop;
    this.workers = workers;
    this.folder = folder;
    this.onEnd = onEnd;
    ledger.measureBuildsWith(this::shareDone);
  }

  private double shareDone(Build build) {
    BuildProgress progress = progress(build.members().getFirst().id());
    return (double) progress.rowsDone() / Math.max(1, progress.rowsTotal());
  }

  public void onProgress(Runnable listener) {
    this.listener = listener;
  }

  /** Any thread. */
  public void prioritize(Priority priority) {
    this.priority = priority;
  }

  public Priority priority() {
    return priority;
  }

  /** Stops the builds that make only these trees, and starts any other that was stopped. */
  public void pause(Set<TreeId> trees) {
    if (stopped || trees.equals(paused)) {
      return;
    }
    paused = Set.copyOf(trees);
    ledger.shape().builds().forEach(this::reconcile);
    startQueued();
  }

  /** Returns the names of the folders that a job, or a restart, may still need. */
  public Set<String> neededFolders() {
    return Stream.concat(jobs.keySet().stream(), ledger.shape().builds().stream().map(Build::id))
        .map(String::valueOf)
        .collect(Collectors.toSet());
  }

  /** Starts and cancels jobs to match the shape. */
  public void reconcile() {
    if (stopped) {
      return;
    }
    for (long id : ledger.takeChangedBuilds()) {
      Build build = ledger.shape().build(id);
      if (build != null) {
        reconcile(build);
        continue;
      }
      queued.remove(id);
      suspended.remove(id);
      Job job = jobs.get(id);
      if (job != null) {
        job.cancel();
      }
    }
    startQueued();
    failures.keySet().removeIf(id -> ledger.shape().tree(id) == null);
  }

  /** A job that is still stopping is left alone, and is looked at again when it has ended. */
  private void reconcile(Build build) {
    Job job = jobs.get(build.id());
    if (build.members().stream().allMatch(member -> paused.contains(member.id()))) {
      queued.remove(build.id());
      if (job != null) {
        suspended.putIfAbsent(build.id(), job.progress());
        job.cancel();
      }
    } else if (job == null) {
      suspended.remove(build.id());
      build.members().forEach(member -> failures.remove(member.id()));
      if (Job.isSmall(build, workers)) {
        queued.add(build.id());
      } else {
        start(build);
      }
    }
  }

  private void startQueued() {
    while (smallJobs < MOST_SMALL_JOBS && !queued.isEmpty()) {
      smallJobs++;
      start(Objects.requireNonNull(ledger.shape().build(queued.removeFirst())));
    }
  }

  /** Whoever listens looks at all its trees, so while builds queue it hears only now and then. */
  private void announce() {
    if (queued.isEmpty()) {
      listener.run();
    } else if (!announcementDue) {
      announcementDue = true;
      loop.schedule(
          ANNOUNCEMENT_DELAY,
          () -> {
            announcementDue = false;
            listener.run();
          });
    }
  }

  private void start(Build build) {
    BuildFolder buildFolder = BuildFolder.of(folder.resolve(Long.toString(build.id())), workers);
    Meter meter = new Meter(build.input().tally().count(), builtRows);
    var runner =
        new TaskRunner(rocks, workers, buildFolder, build.input().tally().count(), () -> priority);
    Job job = new Job(rocks, ledger, loop, buildFolder, runner, meter, build);
    jobs.put(build.id(), job);
    workers
        .scheduler()
        .spawn("build", () -> job.run(this::announce))
        .whenComplete((_, _) -> runner.finish())
        .whenCompleteAsync((built, failure) -> ended(job, built, failure), loop);
  }

  private void ended(Job job, Build built, @Nullable Throwable failure) {
    if (stopped) {
      return;
    }
    try {
      if (ledger.shape().build(job.build().id()) != null) {
        if (failure == null) {
          complete(job, built);
        } else if (!suspended.containsKey(job.build().id())) {
          fail(job, Futures.cause(failure));
        }
      }
    } finally {
      jobs.remove(job.build().id());
      if (Job.isSmall(job.build(), workers)) {
        smallJobs--;
      }
      Build unfinished = ledger.shape().build(job.build().id());
      if (unfinished == null) {
        suspended.remove(job.build().id());
      } else if (suspended.containsKey(unfinished.id())) {
        reconcile(unfinished);
      }
      startQueued();
      announce();
      onEnd.run();
    }
  }

  private void complete(Job job, Build built) {
    BuildProgress last = job.progress();
    try {
      ledger.complete(built, new Effort(last.rowsTotal(), last.bytesDone()));
      completedBytes += last.bytesDone();
    } catch (StoreException e) {
      fail(job, e);
    }
  }

  private void fail(Job job, Throwable failure) {
    rocks.failedInBackground(failure);
    List<TreeId> members = job.build().members().stream().map(Build.Member::id).toList();
    LOG.error(
        "The build of {} failed, and starts again in {} s",
        members,
        RETRY_DELAY.toSeconds(),
        failure);
    BuildProgress last = job.progress();
    String reason = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    members.forEach(id ->
        failures.put(
            id,
            new BuildProgress(
                BuildProgress.Phase.FAILED,
                last.rowsDone(),
                0,
                last.rowsTotal(),
                last.bytesDone(),
                reason,
                null)));
    retryLater(members);
    ledger.abandon(job.build());
  }

  private void retryLater(List<TreeId> members) {
    loop.schedule(
        RETRY_DELAY,
        () -> {
          try {
            ledger.retry(members);
          } catch (StoreException _) {
            retryLater(members);
          }
          listener.run();
        });
  }

  public long builtBytes() {
    return completedBytes
        + jobs.values().stream().mapToLong(job -> job.progress().bytesDone()).sum();
  }

  public BuildProgress progress(TreeId id) {
    if (ledger.shape().isComplete(id)) {
      Effort effort = ledger.shape().effort(id);
      return new BuildProgress(
          BuildProgress.Phase.COMPLETE,
          effort.rows(),
          effort.rows(),
          effort.rows(),
          effort.bytes(),
          null,
          null);
    }
    BuildProgress failed = failures.get(id);
    if (failed != null) {
      return failed;
    }
    Build build = ledger.shape().buildOf(id);
    BuildProgress atPause = build == null ? null : suspended.get(build.id());
    if (atPause != null) {
      return atPause;
    }
    Job job = build == null ? null : jobs.get(build.id());
    if (job != null) {
      return job.progress();
    }
    long rows = build == null ? 0 : build.input().tally().count();
    return new BuildProgress(BuildProgress.Phase.BUILDING, 0, 0, rows, 0, null, null);
  }

  /** Stops every job where it is. Any thread. */
  public void stop() {
    stopped = true;
    jobs.values().forEach(Job::cancel);
  }
}
