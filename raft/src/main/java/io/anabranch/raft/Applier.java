package io.anabranch.raft;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.raft.RaftException.Reason;
import io.anabranch.raft.StateMachine.Command;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Feeds committed commands to the state machine, one batch at a time, and answers proposals and
 * read barriers. Everything reaches the machine's loop from the strand, which fixes its order.
 */
final class Applier<R> {
  /** So many entries take a moment to apply. */
  static final int SMALL_BACKLOG = 10_000;

  private static final int MOST_BRIEF_COMMANDS = 8;

  /** Shorter waits count as {@link Delays}, which a group with few requests does not sample. */
  private static final long HANGING_READ_NANOS = Duration.ofSeconds(1).toNanos();

  private record Proposal<R>(
      long index, Bytes command, boolean brief, CompletableFuture<R> result) {}

  private final StateMachine<R> machine;
  private final Loop loop;
  private final Executor strand;
  private final RaftLog log;
  private Runnable onProgress = () -> {};
  private final List<Bytes> fragments = new ArrayList<>();
  private final Deque<Proposal<R>> proposals = new ArrayDeque<>();
  private final Deque<Barrier> reads = new ArrayDeque<>();

  /** Commands taken from the log, through {@link #cursor}, and not applied yet. */
  private List<Command> ready = new ArrayList<>();

  private long cursor;
  private long applied;
  private long limit;

  private boolean busy;
  private boolean stalled;
  private boolean workingAhead;
  private boolean resumed;
  private boolean discarded;
  private int installs;
  private int blockedTicks;
  private long leadTerm;
  private long leadFrom = Long.MAX_VALUE;
  private boolean serving;
  private boolean leaving;

  Applier(StateMachine<R> machine, Loop loop, Executor strand, RaftLog log, long applied) {
    this.machine = machine;
    this.loop = loop;
    this.strand = strand;
    this.log = log;

    this.applied = applied;
    cursor = applied;
  }

  long appliedIndex() {
    return applied;
  }

  /** Returns whether every command through the index is applied. */
  boolean reached(long index) {
    return !discarded && cursor >= index && (ready.isEmpty() || ready.getFirst().index() > index);
  }

  /** Returns how far the state may be, counting a batch that is on its way. */
  long furthestIndex() {
    return busy && !ready.isEmpty() ? ready.getLast().index() : applied;
  }

  boolean stalled() {
    return stalled;
  }

  void tick() {
    boolean hangs = machine.readDelayNanos() > HANGING_READ_NANOS;
    blockedTicks = loop.blocked() || workingAhead || hangs ? blockedTicks + 1 : 0;
  }

  boolean isCold() {
    return machine.isCold();
  }

  long readDelayNanos() {
    return machine.readDelayNanos();
  }

  StateMachine.Backlog backlog() {
    return machine.backlog();
  }

  boolean blocked() {
    return blockedTicks >= Ticks.BLOCKED;
  }

  /** Returns whether the log cannot take the state further. */
  boolean needsSnapshot() {
    return discarded || cursor < log.oldestIndex();
  }

  /** Returns whether the machine has been told that it leads. */
  boolean serving() {
    return serving;
  }

  void onProgress(Runnable listener) {
    onProgress = listener;
  }

  void applyThrough(long index) {
    limit = index;
    pump();
  }

  void resume() {
    resumed = true;
    pump();
  }

  /** Applies nothing more until a snapshot is installed. */
  void discard() {
    discarded = true;
  }

  private void pump() {
    while (!busy
        && !discarded
        && ready.isEmpty()
        && cursor < limit
        && cursor >= log.oldestIndex()) {
      List<Entry> entries = log.cached(cursor + 1, limit);
      if (entries.isEmpty()) {
        readFromDisk();
      } else {
        take(entries);
      }
    }
    if (!busy && !discarded && !ready.isEmpty() && (!stalled || resumed)) {
      dispatch();
    }
    if (!serving && !leaving && reached(leadFrom)) {
      serving = true;
      long term = leadTerm;
      loop.execute(() -> machine.startLeading(term));
    }
    if (!reads.isEmpty() && reached(reads.element().index())) {
      passBarriers();
    }
  }

  private void passBarriers() {
    var due = new ArrayList<Barrier>();
    while (!reads.isEmpty() && reached(reads.element().index())) {
      due.add(reads.remove());
    }
    boolean brief = due.size() <= MOST_BRIEF_COMMANDS && Iterables.all(due, Barrier::brief);
    Executor reading = brief ? loop::executeBrief : loop;
    reading.execute(() -> due.forEach(barrier -> barrier.passed().complete(null)));
  }

  /** Runs a follower's reads on the loop, ahead of all commands that are not on their way yet. */
  void inOrder(int reads, Runnable task) {
    Executor reading = reads <= MOST_BRIEF_COMMANDS ? loop::executeBrief : loop;
    reading.execute(task);
  }

  boolean allowsSharedReads() {
    return machine.allowsSharedReads();
  }

  private void readFromDisk() {
    busy = true;
    int generation = installs;
    // The disk may hold uncommitted entries beyond the limit, which could be replaced meanwhile.
    long wanted = limit - cursor;
    log.read(
        cursor + 1,
        entries -> {
          if (generation == installs) {
            busy = false;
            take(entries.subList(0, (int) Math.min(entries.size(), wanted)));
            pump();
          }
        });
  }

  private void take(List<Entry> entries) {
    for (Entry entry : entries) {
      cursor++;
      switch (entry.kind()) {
        case TERM_START -> fragments.clear();
        case FRAGMENT -> fragments.add(entry.data());
        case COMMAND -> ready.add(new Command(cursor, entry.term(), joinFragments(entry.data())));
      }
    }
  }

  private Bytes joinFragments(Bytes last) {
    if (fragments.isEmpty()) {
      return last;
    }
    // A leader still has its own command in one piece, and needs no second copy.
    for (Proposal<R> own : proposals) {
      if (own.index() == cursor) {
        fragments.clear();
        return own.command();
      }
    }
    fragments.add(last);
    var whole = ByteBuffer.allocate(fragments.stream().mapToInt(Bytes::length).sum());
    fragments.forEach(fragment -> whole.put(fragment.array()));
    fragments.clear();
    return Bytes.wrap(whole.array());
  }

  private void dispatch() {
    busy = true;
    resumed = false;
    int generation = installs;
    List<Command> commands = Collections.unmodifiableList(ready);
    // While this replica serves, every command is one of its own proposals, in the same order.
    List<Proposal<R>> own = ImmutableList.copyOf(Iterables.limit(proposals, commands.size()));
    boolean brief =
        own.size() == commands.size()
            && own.size() <= MOST_BRIEF_COMMANDS
            && Iterables.all(own, Proposal::brief);
    Executor applying = brief ? loop::executeBrief : loop;
    applying.execute(() -> {
      CompletableFuture<?> ahead = machine.workAhead(commands);
      if (ahead != null) {
        strand.execute(() -> awaitWorkAhead(ahead, generation));
        return;
      }
      List<R> results = machine.apply(commands);
      int count = results.size();
      for (int i = 0; i < Math.min(count, own.size()); i++) {
        own.get(i).result().complete(results.get(i));
      }
      strand.execute(() -> {
        if (generation == installs) {
          finished(count);
        }
      });
    });
  }

  private void awaitWorkAhead(CompletableFuture<?> ahead, int generation) {
    workingAhead = true;
    ahead.whenCompleteAsync(
        (_, _) -> {
          workingAhead = false;
          blockedTicks = 0;
          if (generation == installs) {
            busy = false;
            stalled = false;
            pump();
          }
        },
        strand);
  }

  private void finished(int count) {
    busy = false;
    stalled = count == 0;
    if (count > 0) {
      applied = ready.get(count - 1).index();
    }
    ready = new ArrayList<>(ready.subList(count, ready.size()));
    while (!proposals.isEmpty() && proposals.element().index() <= applied) {
      proposals.remove();
    }
    pump();
    onProgress.run();
  }

  void expect(long index, Bytes command, boolean brief, CompletableFuture<R> result) {
    proposals.add(new Proposal<>(index, command, brief, result));
  }

  void passWhenApplied(List<Barrier> barriers) {
    reads.addAll(barriers);
    pump();
  }

  /** Warns a machine that leads, and gives its consent or refusal on the strand. */
  void beforeHandOver(StateMachine.HandoverCause cause, Consumer<Boolean> answer) {
    if (serving) {
      loop.execute(() -> machine.beforeHandOver(cause).thenAcceptAsync(answer, strand));
    } else {
      answer.accept(true);
    }
  }

  /**
   * A machine that does not lead yet has had no warning, so it must not start during a handover.
   */
  void leaving(boolean now) {
    leaving = now;
    pump();
  }

  void leadFrom(long term, long firstIndex) {
    leaving = false;
    leadTerm = term;
    leadFrom = firstIndex;
  }

  /**
   * Fails all that waits. Proposals after {@code lastLogged} were held back, so no peer saw them.
   */
  void stopLeading(long lastLogged, Collection<Barrier> unconfirmed) {
    leadFrom = Long.MAX_VALUE;
    if (!serving) {
      return;
    }
    serving = false;
    var barriers = new ArrayList<>(unconfirmed);
    barriers.addAll(reads);
    reads.clear();
    var unfinished = List.copyOf(proposals);
    proposals.clear();

    var notLeader = new RaftException(Reason.NOT_LEADER, "this replica no longer leads");
    var unknown =
        new RaftException(
            Reason.OUTCOME_UNKNOWN,
            "the leader changed before the write was known to be committed");
    loop.execute(() -> {
      machine.stopLeading();
      unfinished.forEach(proposal ->
          proposal
              .result()
              .completeExceptionally(proposal.index() <= lastLogged ? unknown : notLeader));
      barriers.forEach(barrier -> barrier.passed().completeExceptionally(notLeader));
    });
  }

  /** Replaces the state with a checkpoint taken at the index. */
  CompletableFuture<Void> install(Path folder, long index, Runnable then) {
    return replace(() -> machine.install(folder), index, then);
  }

  /** Deletes the state, and applies nothing until a snapshot is installed. */
  CompletableFuture<Void> clear() {
    return replace(machine::clear, 0, this::discard);
  }

  private CompletableFuture<Void> replace(
      Supplier<CompletableFuture<Void>> replacing, long index, Runnable then) {
    installs++;
    return CompletableFuture.supplyAsync(replacing, loop)
        .thenCompose(installing -> installing)
        .thenRunAsync(
            () -> {
              fragments.clear();
              ready = new ArrayList<>();
              applied = index;
              cursor = index;
              busy = false;
              stalled = false;
              discarded = false;
              then.run();
            },
            strand);
  }
}
