package io.anabranch.shard.txn;

import io.anabranch.protocol.sql.CommitRequests.Vote;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answers to a transaction's present statement, its vote and its conclusion. A request that is
 * repeated gets the answer of its first copy.
 */
public final class Answers {
  private @Nullable CompletableFuture<Answer> statement;
  private @Nullable CompletableFuture<Vote> vote;
  private @Nullable CompletableFuture<Void> conclusion;
  private final CompletableFuture<Void> concluding = new CompletableFuture<>();

  /**
   * The latest request that waits for the statement, which is told to ask again if that is slow.
   */
  private @Nullable CompletableFuture<Answer> caller;

  private int callerTicks;
  private boolean repeated;

  Answers() {}

  public @Nullable CompletableFuture<Answer> statement() {
    return statement;
  }

  public void answerStatementWith(CompletableFuture<Answer> answer) {
    statement = answer;
  }

  void forgetStatement() {
    statement = null;
  }

  /** Returns the statement's answer for one more copy of its request. */
  public CompletableFuture<Answer> attachCaller() {
    caller = Objects.requireNonNull(statement).copy();
    callerTicks = 0;
    return caller;
  }

  /** Counts a tick, and gives the latest caller an interim answer once it has waited so many. */
  public void answerSlowCaller(int afterTicks, Supplier<Answer> interim) {
    if (caller != null && !caller.isDone() && ++callerTicks > afterTicks) {
      caller.complete(interim.get());
    }
  }

  /** Returns whether another copy of its autocommit statement may still arrive. */
  public boolean mayBeRepeated() {
    return repeated;
  }

  public void noteRepeated(boolean copyWasRepeat) {
    repeated |= copyWasRepeat;
  }

  public @Nullable CompletableFuture<Vote> vote() {
    return vote;
  }

  public CompletableFuture<Vote> answerVoteWith(CompletableFuture<Vote> answer) {
    vote = answer;
    return answer;
  }

  /** Returns the end of its conclusion, and starts that if nobody has. */
  public CompletableFuture<Void> concludeOnce(Supplier<CompletableFuture<Void>> start) {
    if (conclusion == null) {
      conclusion = start.get();
      concluding.complete(null);
    }
    return conclusion;
  }

  /** Completes once its outcome is proposed, and so precedes all that this leader logs later. */
  public CompletableFuture<Void> concluding() {
    return concluding;
  }
}
