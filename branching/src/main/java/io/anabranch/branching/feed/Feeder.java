package io.anabranch.branching.feed;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.seed.SeedCopier;
import io.anabranch.branching.seed.SeedWatch;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.net.Done;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.store.Forest;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one reader of a production shard's log. It runs on the branch shard's leader for one term,
 * and logs what it reads: to be applied at once or, while a seed or a build is in the way, to the
 * spool.
 */
public final class Feeder {
  static final Duration IDLE_WAIT = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(Feeder.class);

  private static final Duration SEED_PATIENCE = Duration.ofSeconds(2);
  private static final int SPOOL_READ_BYTES = 1 << 20;
  private static final long DISK_RESERVE_BYTES = 256L << 20;

  private record View(
      MirrorState mirror,
      MirrorData.FeedPosition feed,
      boolean inParts,
      Store store,
      boolean lost,
      boolean seedFailing) {}

  private record ReadAhead(long from, CompletableFuture<FeedRequests.LogPage> page) {}

  private record Meeting(FeedRequests.Pinned pinned, Consumer<FeedRequests.Pinned> onLoop) {}

  private final MirrorHost host;
  private final ProductionLink production;
  private final SeedCopier copier;
  private final SeedWatch watch;
  private final FeedCosts costs;
  private final FeedWriter writer;
  private final Promoter promoter;
  private final Freshness freshness;
  private final Pacing pacing;
  private final Queue<Consumer<FeedRequests.Pinned>> meetingsWanted = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;
  private volatile @Nullable Throwable problem;
  private volatile boolean diverged;
  private volatile boolean torn;
  private boolean offTheLog;
  private long seedWellAtNanos;
  private @Nullable ReadAhead readAhead;
  private @Nullable Meeting meeting;
  private @Nullable CommitSizer sizer;

  public Feeder(MirrorHost host, ProductionLink production, SeedCopier copier, FeedBudget budget) {
    this.host = host;
    this.production = production;
    this.copier = copier;
    watch = new SeedWatch(host.shard(), host.state(), copier, production::tellReplica);
    costs = new FeedCosts(host, budget);
    writer = new FeedWriter(host, watch, costs);
    promoter = new Promoter(host);
    freshness = new Freshness(host.scheduler());
    pacing = new Pacing(host.scheduler());
    seedWellAtNanos = host.scheduler().nanos();
  }

  public void start() {
    stateChanged();
    host.scheduler().spawnVital("feed", this::run);
  }

  public void stateChanged() {
    diverged = host.data().diverged();
    torn = host.data().torn();
    watch.stateChanged();
    promoter.review();
    costs.stateChanged();
  }

  public void stop() {
    stopped = true;
    writer.stop();
    promoter.stop();
    watch.stop();
  }

  /** Has the other replicas copy the seed at full speed, because something waits for that. */
  public void hurrySeed() {
    watch.hurry();
  }

  /** Reads without the usual rest, because someone waits for what production has logged. */
  public void hurry() {
    pacing.hurry();
  }

  public Freshness freshness() {
    return freshness;
  }

  public @Nullable String problem() {
    Throwable present = problem;
    return diverged
        ? divergence()
        : present == null
            ? null
            : Objects.requireNonNullElse(present.getMessage(), present.toString());
  }

  /** Throws if waiting will not bring a seed. */
  public void requireSoundProduction() {
    if (problem instanceof AllDamagedException damaged) {
      throw new SqlException(SqlState.DATA_CORRUPTED, String.valueOf(damaged.getMessage()));
    }
    requireSameHistory();
  }

  /** Throws if the mirror holds writes that production has lost, so that its positions mislead. */
  public void requireSameHistory() {
    if (diverged) {
      throw new SqlException(SqlState.DATA_CORRUPTED, divergence());
    }
  }

  private String divergence() {
    return "production shard %d has lost writes that its mirror holds, so no branch is fed. 'anabranch branch verify' names the rows. Drop every branch, and the next one copies production afresh"
        .formatted(host.shard().shard());
  }

  public boolean diverged() {
    return diverged;
  }

  /**
   * Has production pin a view, and runs the task on the loop while the mirror stands at that very
   * position, or wherever it stands if it has {@linkplain #diverged diverged}.
   */
  public void meetProduction(Consumer<FeedRequests.Pinned> onLoop) {
    meetingsWanted.add(onLoop);
    hurry();
  }

  private Done run() {
    production.connect();
    while (!stopped) {
      try {
        step();
        problem = null;
        pacing.succeeded();
      } catch (RuntimeException | StackOverflowError e) {
        if (e instanceof NullPointerException) {
          Failpoints.reach("feed.broken");
        }
        if (problem == null && !stopped) {
          LOG.atWarn()
              .setCause(e instanceof NullPointerException ? e : null)
              .log("The feed of shard {} is interrupted: {}", host.shard().shard(), e.toString());
        }
        problem = e;
        readAhead = null;
        pacing.backOff();
      }
    }
    return Done.DONE;
  }

  private void step() {
    writer.settle();
    View view =
        host.onLoop(() ->
            new View(
                host.data().mirror(),
                host.data().feed(),
                host.data().parts() != null,
                host.data().store(),
                host.data().lost().mirror(),
                copier.failure() != null));
    if (!view.mirror().wanted()) {
      problem = null;
      host.awaitOnLoop(() ->
          host.waiters()
              .until(() -> stopped || host.data().mirror().wanted(), Duration.ofSeconds(10)));
    } else if (needsSeed(view)) {
      seed(view);
    } else if (watch.backlogFull()) {
      pacing.rest();
    } else {
      feed(view);
    }
  }

  private boolean needsSeed(View view) {
    long now = host.scheduler().nanos();
    if (!view.seedFailing()) {
      seedWellAtNanos = now;
    }
    return offTheLog
        || (view.mirror().seed() == null
            ? view.mirror().tables() == null || view.lost()
            : now - seedWellAtNanos > SEED_PATIENCE.toNanos());
  }

  private void seed(View view) {
    MirrorState.Seed failed = view.mirror().seed();
    if (failed != null) {
      production.release(failed.checkpoint());
    }
    FeedRequests.Checkpoint checkpoint =
        production.leaseCheckpoint(failed == null ? null : failed.checkpoint().holder());
    long bytes = checkpoint.manifest().totalBytes();
    if (host.onLoop(view.store()::freeDiskBytes) < bytes + DISK_RESERVE_BYTES) {
      production.release(checkpoint);
      host.scheduler().sleep(SEED_PATIENCE);
      throw new SqlException(
          SqlState.DISK_FULL,
          "the branch shard has no room for production's %,d bytes".formatted(bytes));
    }
    // The seed that is given up may yet be adopted first.
    ProductionTables old =
        view.mirror().tables() == null && failed != null
            ? failed.checkpoint().tables()
            : view.mirror().tables();
    NavigableMap<Long, SchemaChange> missed =
        old == null
            ? new TreeMap<>()
            : production
                .ask(new FeedRequests.ReadHistory(old.version(), checkpoint.tables().version()))
                .byVersion();
    LOG.info(
        "Seeding shard {} with {} bytes from {} at position {}",
        host.shard().shard(),
        view.mirror().tables() == null ? checkpoint.bytesOfTables() : bytes,
        checkpoint.holder(),
        checkpoint.tail().position());
    writer.log(new MirrorCommand.BeginSeed(checkpoint, missed, true));
    Failpoints.reach("seed.begun");
    offTheLog = false;
    meeting = null;
    writer.reseeded();
    seedWellAtNanos = host.scheduler().nanos();
  }

  private void feed(View view) {
    boolean seeding = view.mirror().seed() != null;
    LogTail received = view.feed().received();
    long applied = view.feed().applied().position();
    if (diverged) {
      holdStill(received);
      return;
    }
    boolean busy = false;
    if (!seeding) {
      writer.readmit();
      meet(applied);
      if (received.position() > applied) {
        int drained = apply(view, readSpool(view));
        applied += drained;
        busy = drained > 0;
      }
    }
    boolean direct = !seeding && applied == received.position();
    List<LogEntry> entries =
        fetch(received, applied, direct && meeting == null ? IDLE_WAIT : Duration.ZERO);
    if (direct && !view.inParts()) {
      entries = applyBacklog(view, entries, applied);
    }
    spool(view, entries.subList(direct ? apply(view, entries) : 0, entries.size()));
    if (!busy && readAhead == null) {
      pacing.rest();
    }
  }

  /**
   * Applies pages of commits for as long as more follow, and returns the entries that are left. One
   * page is read while another is logged and a third applied.
   */
  private List<LogEntry> applyBacklog(View view, List<LogEntry> entries, long applied) {
    while (readAhead != null && meetingsWanted.isEmpty()) {
      int count = writer.sendCommits(entries, sizer(view));
      if (count == 0) {
        break;
      }

      entries =
          count < entries.size()
              ? entries.subList(count, entries.size())
              : fetch(entries.getLast().tail(), applied, Duration.ZERO);
      Failpoints.reach("feed.applied");
    }
    writer.settle();
    return entries;
  }

  /** Returns the entries after a tail, and starts to read on if production has more. */
  private List<LogEntry> fetch(LogTail received, long applied, Duration wait) {
    FeedRequests.LogPage page = heed(read(received.position() + 1, wait));
    List<LogEntry> entries = page.run().entries();
    // Production's log never gets shorter and never changes, unless all its replicas lose data.
    if (page.lastPosition() < received.position()
        || (!entries.isEmpty()
            && entries.getFirst().intact()
            && !entries.getFirst().follows(received))) {
      diverge(received);
    }
    chain(received, entries);
    freshness.heard(page, entries, applied);
    if (page.firstHeld() > received.position() + 1) {
      fallOff("production's log cannot be read past position " + received.position());
    }
    if (!entries.isEmpty() && entries.getLast().position() < page.lastPosition()) {
      long next = entries.getLast().position() + 1;
      readAhead =
          new ReadAhead(
              next,
              host.scheduler().spawn("feed-ahead", () -> production.readLog(next, Duration.ZERO)));
    }
    return entries;
  }

  /** Logs a change of production's wholeness, so that it holds while production is down. */
  private FeedRequests.LogPage heed(FeedRequests.LogPage page) {
    if (page.wholeness() == (torn ? Wholeness.WHOLE : Wholeness.TORN)) {
      writer.log(new MirrorCommand.Torn(page.wholeness() == Wholeness.TORN));
    }
    return page;
  }

  /** The mirror may hold the only copy of what production lost, so no seed may overwrite it. */
  private void diverge(LogTail received) {
    if (host.onLoop(() -> host.data().mirror().seed() != null)) {
      fallOff("production's log does not continue position " + received.position());
    }
    meeting = null;
    writer.log(new MirrorCommand.Diverged(true));
    throw new SqlException(SqlState.DATA_CORRUPTED, divergence());
  }

  /** Lets verifications compare, and goes on only if production gets its own history back. */
  private void holdStill(LogTail received) {
    for (var wanted = meetingsWanted.peek(); wanted != null; wanted = meetingsWanted.peek()) {
      keep(new Meeting(production.ask(new FeedRequests.Pin()), wanted));
    }
    if (entryAt(received.position() + 1).anyMatch(next -> next.follows(received))
        || entryAt(received.position()).anyMatch(last -> last.tail().equals(received))) {
      writer.log(new MirrorCommand.Diverged(false));
    } else {
      host.scheduler().sleep(IDLE_WAIT);
    }
  }

  private Stream<LogEntry> entryAt(long position) {
    return heed(production.readLog(position, Duration.ZERO)).run().entries().stream()
        .limit(1)
        .filter(LogEntry::intact);
  }

  private FeedRequests.LogPage read(long from, Duration wait) {
    ReadAhead ahead = readAhead;
    readAhead = null;
    freshness.asking();
    return ahead != null && ahead.from() == from
        ? host.scheduler().await(ahead.page())
        : production.readLog(from, wait);
  }

  private List<LogEntry> readSpool(View view) {
    LogTail applied = view.feed().applied();
    try {
      CompletableFuture<List<Bytes>> spooled =
          host.scheduler()
              .offload(() -> view.store().readLog(applied.position() + 1, SPOOL_READ_BYTES));
      return chain(applied, host.scheduler().await(spooled).stream().map(LogEntry::new).toList());
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.DAMAGED) {
        host.shard()
            .loop()
            .execute(() -> host.shard().refetch("the spool is damaged: " + e.getMessage()));
      }
      throw e;
    }
  }

  /** Returns the entries, once they are known to continue a tail. */
  private List<LogEntry> chain(LogTail tail, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (!entry.intact()) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "the log entry after position %d is damaged".formatted(tail.position()));
      }
      if (!entry.follows(tail)) {
        fallOff("production's log does not continue position " + tail.position());
      }
      tail = entry.tail();
    }
    return entries;
  }

  private void fallOff(String reason) {
    offTheLog = true;
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason + "; the mirror is seeded again");
  }

  private void spool(View view, List<LogEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    if (host.onLoop(view.store()::freeDiskBytes) < DISK_RESERVE_BYTES) {
      throw new SqlException(
          SqlState.DISK_FULL, "the branch shard has no room to spool production's log");
    }
    writer.log(new MirrorCommand.Spool(LogRun.of(entries)));
  }

  /** Applies entries up to the first that must wait, and returns how many that was. */
  private int apply(View view, List<LogEntry> entries) {
    int done = 0;
    while (done < entries.size()) {
      long limit = meeting == null ? Long.MAX_VALUE : meeting.pinned().position();
      List<LogEntry> due =
          entries.stream().skip(done).takeWhile(entry -> entry.position() <= limit).toList();
      int count = due.isEmpty() ? 0 : writer.applySome(due, sizer(view));
      if (count == 0) {
        break;
      }
      done += count;
      Failpoints.reach("feed.applied");
      keepMeeting(entries.get(done - 1).position());
    }
    return done;
  }

  private CommitSizer sizer(View view) {
    Forest forest = view.store().forest();
    Tables tables = Objects.requireNonNull(view.mirror().tables()).current();
    if (sizer == null || !sizer.isFor(forest, tables)) {
      sizer = new CommitSizer(forest, tables);
    }
    return sizer;
  }

  /**
   * Production pins after all that is applied here, so the mirror can always go on to that
   * position.
   */
  private void meet(long applied) {
    Consumer<FeedRequests.Pinned> wanted = meetingsWanted.peek();
    if (meeting == null && wanted != null) {
      meeting = new Meeting(production.ask(new FeedRequests.Pin()), wanted);
    }
    keepMeeting(applied);
  }

  private void keepMeeting(long applied) {
    Meeting due = meeting;
    if (due != null && applied >= due.pinned().position()) {
      meeting = null;
      if (applied == due.pinned().position()) {
        keep(due);
      }
    }
  }

  private void keep(Meeting due) {
    meetingsWanted.remove();
    host.onLoop(() -> {
      due.onLoop().accept(due.pinned());
      return Done.DONE;
    });
  }
}
