package io.anabranch.shard.commit;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.net.CallException;
import io.anabranch.net.History;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.state.ShardCommand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A log in which nothing happens to a proposal until the test says what does. For the loop. */
final class FakeLog implements RaftGroup<Long> {
  private record Proposal(ShardCommand command, CompletableFuture<Long> result) {}

  private final Deque<Proposal> pending = new ArrayDeque<>();
  private final ToLongFunction<ShardCommand> machine;

  FakeLog(ToLongFunction<ShardCommand> machine) {
    this.machine = machine;
  }

  List<ShardCommand> pending() {
    return pending.stream().map(Proposal::command).toList();
  }

  /** Applies what is proposed, and whatever that leads to at once. */
  void applyAll() {
    while (!pending.isEmpty()) {
      Proposal next = pending.remove();
      next.result().complete(machine.applyAsLong(next.command()));
    }
  }

  /** Fails what is proposed, as at the end of a term. The next leader may apply it all the same. */
  void abandon(boolean survives) {
    List<Proposal> abandoned = List.copyOf(pending);
    pending.clear();
    for (Proposal proposal : abandoned) {
      proposal
          .result()
          .completeExceptionally(
              new RaftException(RaftException.Reason.OUTCOME_UNKNOWN, "the term ended"));
    }
    if (survives) {
      abandoned.forEach(
          proposal -> pending.add(new Proposal(proposal.command(), new CompletableFuture<>())));
      applyAll();
    }
  }

  @Override
  public CompletableFuture<Long> propose(long term, Bytes command) {
    pending.add(new Proposal(Wire.decode(ShardCommand.class, command), new CompletableFuture<>()));
    return pending.getLast().result();
  }

  @Override
  public CompletableFuture<Long> proposeBrief(long term, Bytes command) {
    return propose(term, command);
  }

  @Override
  public CompletableFuture<Void> readBarrier(long term) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void applyNow() {}

  @Override
  public CompletableFuture<Boolean> lacks(Predicate<Bytes> sought) {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void resume() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void refetch(String reason) {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public CompletableFuture<Void> doubt(String reason) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void damaged(String finding) {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void rewind(String reason) {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void inspect() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public CompletableFuture<Void> handOver() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void coldUntil(CompletableFuture<?> warm) {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void overrideGate() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public History history() {
    return new History() {
      @Override
      public Mark latest() {
        return Mark.START;
      }

      @Override
      public boolean holds(Mark mark) {
        throw new AssertionError("no part of a commit");
      }

      @Override
      public long startTerm() {
        throw new AssertionError("no part of a commit");
      }

      @Override
      public Optional<CompletableFuture<CallException>> objection(Mark seen) {
        throw new AssertionError("no part of a commit");
      }
    };
  }

  @Override
  public OptionalLong snapshotBytes() {
    return OptionalLong.empty();
  }

  @Override
  public RaftStatus status() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public void close() {
    throw new AssertionError("no part of a commit");
  }

  @Override
  public CompletableFuture<Optional<Membership>> reconfigure(long order, List<NodeId> voters) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Membership membership() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<NodeId> readers() {
    return List.of();
  }

  @Override
  public CompletableFuture<Mark> followerBarrier() {
    throw new UnsupportedOperationException();
  }
}
