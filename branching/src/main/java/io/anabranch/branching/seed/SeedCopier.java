package io.anabranch.branching.seed;

import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.mirror.Adoption;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.branching.seed.SeedRequests.Holding;
import io.anabranch.branching.support.Handlers;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This replica's part in seeding: it runs the copy that the replicated state calls for, and tells
 * its peers what it has. A replica that lacks an adopted seed stalls at that command, and goes on
 * logging and voting. Methods are for the loop unless they say otherwise.
 */
public final class SeedCopier implements AutoCloseable {
  /** Outlasts a few of the leader's offers. */
  private static final Duration OFFER_STANDS = Duration.ofSeconds(3);

  /** A copy counts in so many steps, so that the lead stays with the one that is furthest. */
  private static final int STEPS_OF_A_COPY = 4;

  /** No number of builds outweighs a step, since a replica that lacks the seed lacks those too. */
  private static final int WORK_OF_A_STEP = 10_000;

  /** Keeps the lead from a replica that has no old table, while another still has some. */
  public static final int WORK_OF_ALL_TABLES = 2 * STEPS_OF_A_COPY * WORK_OF_A_STEP;

  private static final Set<TreeId> NEVER = Set.of(new TreeId(Long.MAX_VALUE));

  private final ShardHost host;
  private final Runnable changed;
  private final Demand demand;
  private final SeedCopy.Means means;
  private final Supplier<MirrorData> data;
  private final SeedFiles files;
  private final SeedPeers peers;
  private final Handlers handlers;
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
  private boolean swept;
  private boolean retryDue;
  private boolean leading;
  private volatile @Nullable SeedCopy copy;
  private volatile boolean lost;
  private volatile boolean securedWithoutIt;
  private volatile long offeredUntilNanos;
  private volatile long awaitedUntilNanos;

  /**
   * Makes one.
   *
   * @param changed runs on the loop when the last table has come, or never will
   */
  public SeedCopier(
      ShardHost host,
      Transport transport,
      Supplier<MirrorData> data,
      Lenders lenders,
      Runnable changed) {
    this.host = host;
    this.changed = changed;
    this.data = data;
    files = new SeedFiles(host, transport);
    peers = new SeedPeers(transport, host.shard(), host::voters);
    demand = new Demand(host.scheduler());
    means = new SeedCopy.Means(host, transport, files, peers, lenders, demand, this::isAwaited);
    offeredUntilNanos = host.scheduler().nanos();
    awaitedUntilNanos = offeredUntilNanos;
    handlers = new Handlers(host, transport);
    Set<NodeKind> callers = Set.of(NodeKind.BRANCH_SHARD);
    handlers.serve(SeedRequests.Seek.class, callers, this::sought);
    handlers.serve(SeedRequests.Offer.class, callers, this::offered);
  }

  /** Starts or stops copying, to match the replicated state. */
  public void follow() {
    dropTablesThatWillNotCome();
    lost = data.get().lost().mirror();
    boolean isMirror = data.get().mirror().seed() == null;
    MirrorState.Seed seed = isMirror ? unfinishedSeed() : data.get().mirror().seed();
    securedWithoutIt &= lost;
    if (!swept) {
      sweep(seed);
    }
    SeedCopy old = copy;
    if (old != null
        && (seed == null
            || seed.generation() != old.seed.generation()
            || !host.store().equals(old.store))) {
      old.stop();
      copy = null;
      files.use(null);
      lastTask = lastTask.thenCompose(_ -> discardStaged(host, old.store));
    }
    if (seed != null && copy == null) {
      SeedCopy next =
          new SeedCopy(
              seed,
              isMirror ? BuildQuorum.SERVING_REPLICA : data.get().seedQuorum(),
              isMirror,
              means);
      demand.clear();
      if (isMirror) {
        inform(next);
      }
      next.setLeading(leading);
      files.use(next.id());
      copy = next;
      lastTask =
          lastTask
              .exceptionally(_ -> null)
              .thenCompose(_ -> host.scheduler().spawn("seed", next::run));
      if (seed.checkpoint().parts() != null) {
        lastTask.thenRunAsync(() -> ended(next), host.loop());
      }
    } else if (copy != null && isMirror) {
      inform(copy);
    }
  }

  /** Returns the adopted seed until all of its tables are durably here. */
  private MirrorState.@Nullable Seed unfinishedSeed() {
    boolean unfinished =
        !host.store().absentTrees().isEmpty()
            || (copy != null && copy.lacksTables() && host.store().equals(copy.store));
    return unfinished && !lost ? data.get().seedInParts() : null;
  }

  private void inform(SeedCopy of) {
    MirrorData state = data.get();
    of.later().mirrorIsAt(state.feed().applied().position());
    of.setBuilding(
        !state.tables().shadows().isEmpty()
            || state
                .branches()
                .anyMatch(branch -> branch.pending() != null || !branch.isBuilt(host.store())));
  }

  private void ended(SeedCopy over) {
    if (over.equals(copy)) {
      changed.run();
    }
  }

  /** What a store lacks is its own affair, so this needs no entry of the log. */
  private void dropTablesThatWillNotCome() {
    Store store = host.store();
    if (store.absentTrees().isEmpty()) {
      return;
    }
    if (copy != null && store.equals(copy.store) && copy.step() instanceof SeedSources.GoWithout) {
      Batch batch = store.batch();
      data.get().giveUpAbsentTables(batch, true);
      batch.commit(store.appliedIndex());
    }
    if (data.get().lost().mirror()) {
      store.emptyAbsentTrees();
      host.loop().execute(host::retryApply);
    }
  }

  /** Returns a database whose statements wait for the tables that are still to come. */
  public Database guard(Database database, Branch branch) {
    Set<TreeId> absent = host.store().absentTrees();
    return absent.isEmpty()
        ? database
        : new ArrivingDatabase(database, branch, data.get().tables().current(), absent, demand);
  }

  /** Returns the trees that must arrive before a command is applied, and asks for them. */
  public Set<TreeId> awaitedBy(MirrorCommand command) {
    if ((lost || lacksTables()) && !leading && wantsSnapshot()) {
      return holdForSnapshot();
    }
    Set<TreeId> absent = host.store().absentTrees();
    if (absent.isEmpty()) {
      return absent;
    }
    return switch (command) {
      case MirrorCommand.SeedSecured _ -> absent;
      case MirrorCommand.ApplyEvent(Bytes entry, _)
          when new LogEntry(entry).event() instanceof LogEvent.Swapped swap ->
          awaitedBy(swap);
      case MirrorCommand.Relist _ ->
          await(
              data.get().tables().current().schema().findTable(MigrationTables.FLYWAY).stream()
                  .map(Table::id));
      default -> Set.of();
    };
  }

  /** A replica that went on applying would be past each snapshot by the time that it came. */
  private Set<TreeId> holdForSnapshot() {
    if (!retryDue) {
      retryDue = true;
      host.loop()
          .schedule(
              SeedCopy.RETRY,
              () -> {
                retryDue = false;
                host.retryApply();
              });
    }
    return NEVER;
  }

  /** Returns whether the feed, which stands at a swap, has the tables that this changes. */
  boolean hasTablesOf(LogEvent.Swapped swap) {
    boolean has = awaitedBy(swap).isEmpty();
    if (has && copy != null) {
      copy.later().feedIsBuilding();
    }
    return has;
  }

  private Set<TreeId> awaitedBy(LogEvent.Swapped swap) {
    return await(
        data.get().tables().findPending(swap.switchId()).stream()
            .flatMap(pending -> pending.change().tables().stream())
            .map(TableChange::id));
  }

  private Set<TreeId> await(Stream<TableId> tables) {
    Tables mirror = data.get().tables().current();
    Set<TreeId> awaited = new HashSet<>();
    tables
        .filter(table -> mirror.hasAny(table, host.store().absentTrees()))
        .forEach(table -> {
          demand.ask(table);
          awaited.addAll(mirror.placement(table).trees());
        });
    return awaited;
  }

  /** Returns the seed that is being copied, before its adoption or after. Any thread. */
  public MirrorState.@Nullable Seed seed() {
    SeedCopy present = copy;
    return present == null ? null : present.seed;
  }

  /** Returns whether this replica has only some of a seed's tables. Any thread. */
  public boolean lacksTables() {
    return arriving().isPresent();
  }

  private Optional<SeedCopy> arriving() {
    return Optional.ofNullable(copy).filter(SeedCopy::lacksTables);
  }

  /** Any thread. */
  public BranchRequests.@Nullable ToCome toCome() {
    return arriving()
        .map(present -> new BranchRequests.ToCome(present.later().names(), present.secondsLeft()))
        .orElse(null);
  }

  /** Removes what a crash left behind. The peers may still need the files of the last seed. */
  private void sweep(MirrorState.@Nullable Seed seed) {
    swept = true;
    List<String> kept = new ArrayList<>();
    Adoption adoption = data.get().adoption();
    if (adoption != null) {
      kept.add(adoption.checkpointId());
      files.linger(adoption.checkpointId());
    }
    if (seed == null) {
      discardStaged(host, host.store());
    } else {
      kept.add(seed.checkpoint().manifest().id());
    }
    lastTask = files.sweep(kept);
  }

  static CompletableFuture<Void> discardStaged(ShardHost host, Store store) {
    return CompletableFuture.runAsync(
        () -> {
          if (store.equals(host.store()) && !store.staged().isEmpty()) {
            store.discardStaged();
          }
        },
        host.loop());
  }

  public void setLeading(boolean now) {
    leading = now;
    if (copy != null) {
      copy.setLeading(now);
    }
  }

  /**
   * Notes that the next command adopts the seed under way, and returns whether that must wait for
   * its trees.
   */
  public boolean adoptionDue() {
    // The seed may have begun earlier in the same batch of commands.
    follow();
    if (copy == null) {
      return true;
    }
    copy.setAdopted();
    return !(copy.step() instanceof SeedSources.GoWithout);
  }

  /**
   * Notes that a majority has rows which this replica went on without. What follows in the log may
   * depend on them, so this returns a tree that never comes, to stall the replica until a snapshot
   * does.
   */
  public Set<TreeId> securedElsewhere() {
    securedWithoutIt = true;
    return NEVER;
  }

  /** Returns whether it has no seed's files left. Any thread. */
  public boolean settled() {
    return files.isEmpty();
  }

  /** Any thread. */
  public long bytesCopied() {
    SeedCopy present = copy;
    return present == null ? 0 : present.bytesCopied();
  }

  /** Returns why the files are not arriving, if that is so. */
  public @Nullable String failure() {
    RuntimeException cause = copy == null ? null : copy.failure();
    return cause == null ? null : "cannot copy production's files: " + cause.getMessage();
  }

  /** Returns how much of the mirror this replica lacks, for placing the lead. */
  public int unfinishedWork() {
    SeedCopy present = copy;
    if (present == null) {
      return lost ? WORK_OF_ALL_TABLES : 0;
    }
    if (present.isWhole()) {
      return 0;
    }
    long total = Math.max(1, present.bytesTotal);
    long stepsDone = Math.min(STEPS_OF_A_COPY - 1, STEPS_OF_A_COPY * present.bytesCopied() / total);
    // One that can answer from some tables is ahead of any that cannot.
    return ((present.servesSome() ? 1 : 2) * STEPS_OF_A_COPY - (int) stepsDone) * WORK_OF_A_STEP;
  }

  /** Returns whether a peer has rows that only a snapshot can bring here. Any thread. */
  public boolean wantsSnapshot() {
    SeedCopy present = copy;
    return (present != null && present.wantsSnapshot())
        || (lost && (securedWithoutIt || host.scheduler().nanos() - offeredUntilNanos < 0));
  }

  /** Says who waits for that snapshot. Any thread. */
  public Priority snapshotPriority() {
    SeedCopy present = copy;
    return present != null ? present.priority() : isAwaited() ? Priority.AWAITED : Priority.BEHIND;
  }

  /** Says in an operator's words why this replica cannot serve the mirror, if so. Any thread. */
  public @Nullable String waiting() {
    SeedCopy present = copy;
    SeedSources.Step step = present == null ? null : present.step();
    if (present == null || step == null) {
      return null;
    }
    return switch (step) {
      case SeedSources.Copy(NodeId source) ->
          "is copying the mirror from %s: %,d of %,d bytes"
              .formatted(source, present.bytesCopied(), present.bytesTotal);
      case SeedSources.AwaitTurn _ -> "will copy the mirror once another replica has";
      case SeedSources.TakeSnapshot _ ->
          "is copying the mirror in a snapshot from its leader: %,d bytes so far"
              .formatted(host.snapshotBytes().orElse(0));
      case SeedSources.AwaitPeers(List<NodeId> silent) ->
          "waits for %s, which may hold the only copy of the mirror; start or replace it"
              .formatted(String.join(" and ", silent.stream().map(NodeId::name).toList()));
      case SeedSources.GoWithout _ -> null;
    };
  }

  /** Returns whether this replica lacks the mirror, and so do all that it can reach. */
  public boolean noneCanServe() {
    return copy != null && waiting() != null && copy.isOnlyHope();
  }

  private boolean isAwaited() {
    return host.scheduler().nanos() - awaitedUntilNanos < 0;
  }

  SeedPeers peers() {
    return peers;
  }

  SeedFiles files() {
    return files;
  }

  private CompletableFuture<Answer> sought(SeedRequests.Seek seek) {
    Holding holding = holding(seek.generation());
    Adoption adoption = data.get().adoption();
    String id =
        isCopying(seek.generation()) && copy != null
            ? copy.id()
            : adoption != null && adoption.generation() == seek.generation()
                ? adoption.checkpointId()
                : null;
    return answer(
        holding == Holding.ROWS && id != null && files.keep(id) ? Holding.FILES : holding);
  }

  private CompletableFuture<Answer> offered(SeedRequests.Offer offer) {
    long until = host.scheduler().nanos() + OFFER_STANDS.toNanos();
    Adoption adoption = data.get().adoption();
    if (adoption != null && adoption.generation() == offer.generation()) {
      offeredUntilNanos = until;
    }
    if (offer.awaited()) {
      awaitedUntilNanos = until;
    }
    return answer(holding(offer.generation()));
  }

  private CompletableFuture<Answer> answer(Holding holding) {
    long bytes = bytesCopied() + host.snapshotBytes().orElse(0);
    return CompletableFuture.completedFuture(new Answer(holding, bytes));
  }

  /** Returns whether that seed is the one under way. */
  private boolean isCopying(long generation) {
    SeedCopy present = copy;
    return present != null && present.seed.generation() == generation;
  }

  /** Returns what this replica has of a seed that the log adopts, here or further on. */
  private Holding holding(long generation) {
    MirrorState mirror = data.get().mirror();
    Adoption adoption = data.get().adoption();
    if (mirror.nextId() <= generation || host.damage() != null) {
      return Holding.NOTHING;
    }
    SeedCopy present = copy;
    if (present != null && present.seed.generation() == generation && present.lacksTables()) {
      return present.servesSome() ? Holding.SOME_TABLES : Holding.NOTHING;
    }
    if (mirror.seed() != null && mirror.seed().generation() == generation) {
      return present != null && present.isWhole() ? Holding.ROWS : Holding.NOTHING;
    }
    if (mirror.tables() == null || (adoption != null && adoption.firstGeneration() > generation)) {
      return Holding.DELETED;
    }
    return data.get().lost().mirror() ? Holding.NOTHING : Holding.ROWS;
  }

  @Override
  public void close() {
    handlers.close();
    files.close();
    if (copy != null) {
      copy.stop();
      copy = null;
    }
  }
}
