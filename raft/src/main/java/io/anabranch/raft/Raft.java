package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.History;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.raft.RaftException.Reason;
import io.anabranch.raft.log.Disk;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.FolderDisk;
import io.anabranch.raft.log.RaftLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Opens a replica, and carries calls and messages from any thread onto its strand. */
public final class Raft<R> implements RaftGroup<R> {
  /** On a busy machine a handover can run out of time, and an election costs more than another. */
  private static final int HANDOVER_TRIES = 3;

  private static final Duration WARM_SUCCESSOR_PATIENCE = Duration.ofSeconds(20);
  private static final String LOG_FOLDER = "log";

  private final RaftConfig config;
  private final Scheduler scheduler;
  private final Loop machineLoop;

  private final Strand strand;
  private final RaftLog log;
  private final Applier<R> applier;
  private final Replica replica;
  private final LeadersHistory history;
  private final List<Transport.Registration> registrations;
  private final AtomicBoolean closed = new AtomicBoolean();

  /**
   * Recovers the log, which blocks, and joins the group. The state machine's callbacks may start
   * before this returns, unless it is called on the machine's loop. A new group starts once all its
   * members are up.
   */
  public static <R> RaftGroup<R> open(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StateMachine<R> machine) {
    try {
      return new Raft<>(
          config,
          transport,
          scheduler,
          loop,
          machine,
          new FolderDisk(config.folder().resolve(LOG_FOLDER)));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open the log in " + config.folder() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns the last entry of a closed replica, committed or not. Nothing is known if its log is
   * damaged, or ends before what its state has applied. Blocks.
   */
  public static Optional<Mark> lastEntryIn(Path folder, long appliedIndex) throws IOException {
    return lastEntryOn(new FolderDisk(folder.resolve(LOG_FOLDER)), appliedIndex);
  }

  /** Does the same for a log on the given disk, as a simulation has it. */
  public static Optional<Mark> lastEntryOn(Disk disk, long appliedIndex) throws IOException {
    return RaftLog.endOn(disk)
        .filter(last -> last.index() >= appliedIndex)
        .map(last -> new Mark(last.term(), last.index()));
  }

  /** Opens a replica whose log lies on the given disk, as a simulation does. */
  public Raft(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StateMachine<R> machine,
      Disk disk)
      throws IOException {
    this.config = config;
    this.scheduler = scheduler;
    machineLoop = loop;
    DurableFiles.delete(SnapshotLender.outgoing(config));
    strand = new Strand(scheduler, loop);
    long applied = machine.appliedIndex();
    log = new RaftLog(disk, config, scheduler, strand, applied);
    var files =
        new FileTransfer(transport, scheduler, FileTransfer.Purpose.SNAPSHOT, config.group());
    applier = new Applier<>(machine, loop, strand, log, applied);
    history = new LeadersHistory(this::readBarrier, () -> status().leader());
    replica =
        new Replica(config, transport, scheduler, strand, log, applier, machine, files, history);
    Set<NodeKind> kinds = Set.of(transport.kind());
    registrations =
        List.of(
            transport.vouch(config.group(), history),
            transport.receive(config.group(), RaftMessage.class, kinds, this::receive),
            transport.serve(config.group(), SnapshotLender.Borrow.class, kinds, this::lend),
            files.serve(kinds, replica.snapshots::find, this::inspect));
    strand.execute(replica::start);
  }

  private void receive(Peer sender, RaftMessage message) {
    // The sender may be a member that this replica has yet to hear of.
    strand.execute(() -> replica.receive(sender.id(), message));
  }

  private CompletableFuture<SnapshotLender.Offer> lend(Peer caller, SnapshotLender.Borrow request) {
    if (!replica.roster.members().all().contains(caller.id())) {
      throw new CallException.Refused(caller.id() + " is not a member of the group");
    }
    return CompletableFuture.supplyAsync(() -> replica.snapshots.lend(caller.id(), request), strand)
        .thenCompose(offer -> offer);
  }

  @Override
  public CompletableFuture<R> propose(long term, Bytes command) {
    return propose(term, command, false);
  }

  @Override
  public CompletableFuture<R> proposeBrief(long term, Bytes command) {
    return propose(term, command, true);
  }

  private CompletableFuture<R> propose(long term, Bytes command, boolean brief) {
    var result = new CompletableFuture<R>();
    if (command.length() > MAX_COMMAND_BYTES) {
      return fail(
          result, Reason.OVERLOADED, "a command may take at most " + MAX_COMMAND_BYTES + " bytes");
    }
    List<Entry> entries = fragment(term, command);
    return asLeader(
        term,
        result,
        leadership -> applier.expect(leadership.propose(entries), command, brief, result));
  }

  private List<Entry> fragment(long term, Bytes command) {
    int size = config.tuning().fragmentBytes();
    if (command.length() <= size) {
      return List.of(new Entry(term, Entry.Kind.COMMAND, command));
    }
    var entries = new ArrayList<Entry>();
    for (int from = 0; from < command.length(); from += size) {
      int to = Math.min(from + size, command.length());
      entries.add(
          new Entry(
              term,
              to < command.length() ? Entry.Kind.FRAGMENT : Entry.Kind.COMMAND,
              Bytes.wrap(Arrays.copyOfRange(command.array(), from, to))));
    }
    return entries;
  }

  @Override
  public CompletableFuture<Void> readBarrier(long term) {
    return readBarrier(term, false);
  }

  @Override
  public CompletableFuture<Void> readBarrierBrief(long term) {
    return readBarrier(term, true);
  }

  private CompletableFuture<Void> readBarrier(long term, boolean brief) {
    var barrier = new CompletableFuture<Void>();
    return asLeader(term, barrier, leadership -> leadership.readBarrier(brief, barrier));
  }

  @Override
  public List<NodeId> readers() {
    return replica.health.readers();
  }

  @Override
  public CompletableFuture<Mark> followerBarrier() {
    var barrier = new CompletableFuture<Mark>();
    Runnable refuse = () -> fail(barrier, Reason.NOT_LEADER, "this replica follows no leader");
    strand.execute(
        () -> {
          Following following = replica.following();
          if (following == null) {
            refuse.run();
          } else {
            following.reads.add(barrier);
          }
        },
        refuse);
    return barrier;
  }

  private <T> CompletableFuture<T> asLeader(
      long term, CompletableFuture<T> result, Consumer<Leadership> action) {
    Runnable refuse =
        () -> fail(result, Reason.NOT_LEADER, "this replica does not lead in term " + term);
    strand.execute(() -> replica.serving(term).ifPresentOrElse(action, refuse), refuse);
    return result;
  }

  private <T> CompletableFuture<T> fail(
      CompletableFuture<T> result, Reason reason, String message) {
    machineLoop.execute(() -> result.completeExceptionally(new RaftException(reason, message)));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> lacks(Predicate<Bytes> sought) {
    var lacks = new CompletableFuture<Boolean>();
    strand.execute(
        () -> {
          if (votes()) {
            new LogSearch(log, strand, applier.appliedIndex() + 1, sought, lacks).run();
          } else {
            lacks.complete(false);
          }
        },
        () -> lacks.complete(false));
    return lacks.thenApply(lacking -> lacking && votes());
  }

  private boolean votes() {
    return status().role() != RaftStatus.Role.RECOVERING;
  }

  @Override
  public void resume() {
    strand.execute(applier::resume);
  }

  @Override
  public void applyNow() {
    strand.execute(replica::applyNow);
  }

  @Override
  public void refetch(String reason) {
    strand.execute(() -> replica.refetch(reason));
  }

  @Override
  public void rewind(String reason) {
    strand.execute(() -> replica.rewind.request(reason));
  }

  @Override
  public void inspect() {
    strand.execute(replica.inspection::start);
  }

  @Override
  public void damaged(String finding) {
    strand.execute(() -> replica.inspection.found(finding));
  }

  @Override
  public CompletableFuture<Void> doubt(String reason) {
    var ended = new CompletableFuture<Void>();
    strand.execute(() -> replica.inspection.doubt(reason, ended));
    return ended;
  }

  @Override
  public CompletableFuture<Void> handOver() {
    var done = new CompletableFuture<Void>();
    strand.execute(() -> replica.handOver(done), () -> done.complete(null));
    return done;
  }

  @Override
  public CompletableFuture<Optional<Membership>> reconfigure(long order, List<NodeId> voters) {
    List<NodeId> wanted = Membership.founding(voters).voters();
    var reached = new CompletableFuture<Optional<Membership>>();
    return asLeader(
        status().term(),
        reached,
        leadership -> reached.complete(leadership.reconfiguration().request(order, wanted)));
  }

  @Override
  public Membership membership() {
    return replica.roster.members();
  }

  @Override
  public void coldUntil(CompletableFuture<?> warm) {
    strand.execute(() -> replica.health.coldUntil(warm));
  }

  @Override
  public void overrideGate() {
    strand.execute(replica.admission::override);
  }

  @Override
  public History history() {
    return history;
  }

  @Override
  public Duration delay() {
    return Duration.ofNanos(1000L * replica.delays.commitMicros());
  }

  @Override
  public RaftStatus status() {
    return replica.health.status();
  }

  @Override
  public OptionalLong snapshotBytes() {
    return replica.fetcher.bytesHeld();
  }

  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    strand.execute(replica.voter::retire);
    long deadline = scheduler.nanos() + WARM_SUCCESSOR_PATIENCE.toNanos();
    while (scheduler.await(CompletableFuture.supplyAsync(replica::awaitsWarmSuccessor, strand))
        && scheduler.nanos() - deadline < 0) {
      scheduler.sleep(Ticks.LENGTH);
    }
    int tries = 0;
    do {
      scheduler.await(handOver());
    } while (status().role() == RaftStatus.Role.LEADER && ++tries < HANDOVER_TRIES);
    scheduler.await(scheduler.await(CompletableFuture.supplyAsync(replica::withdraw, strand)));
    registrations.forEach(Transport.Registration::close);
    scheduler.await(CompletableFuture.runAsync(strand::stop, strand));
    replica.log.close(scheduler);
  }
}
