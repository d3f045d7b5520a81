package io.anabranch.shard.exec;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.Autocommit;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.commit.Committer;
import io.anabranch.shard.commit.Cuts;
import io.anabranch.shard.failover.Succession;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import io.anabranch.shard.txn.Transactions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves statements that write or lock, each at most once however often it is sent. */
public final class Statements {
  /** A gateway hears within this time that its statement is still running. */
  private static final int CALLER_TICKS = 10;

  private final ShardTerm term;
  private final Transactions transactions;
  private final Reads reads;
  private final Committer committer;
  private final Cuts cuts;
  private final Succession succession;

  public Statements(
      ShardTerm term,
      Transactions transactions,
      Reads reads,
      Committer committer,
      Cuts cuts,
      Succession succession) {
    this.succession = succession;
    this.term = term;
    this.transactions = transactions;
    this.reads = reads;
    this.committer = committer;
    this.cuts = cuts;
    transactions.checkCommitsWith(new LastChecks(term, transactions, reads)::of);
  }

  public CompletableFuture<Answer> autocommit(Autocommit request) {
    cuts.observe(request.seen());
    TransactionId id = request.transaction();
    ShardTransaction running = transactions.find(id);
    if (running != null) {
      running.answers().noteRepeated(request.repeated());
      return attach(running);
    }
    Receipt receipt = term.state().receiptOf(id);
    if (receipt != null) {
      return CompletableFuture.completedFuture(
          committed(id, term.state().replyOf(term.shard().store(), id), receipt.position()));
    }
    if (term.state().mayHaveForgotten(id, request.seen().logIndex())) {
      return CompletableFuture.completedFuture(
          answer(new Reply.Forgotten(), StatementRequests.NO_POSITION));
    }
    if (request.repeated() && transactions.isFull()) {
      // An error would say that it never commits, and an earlier copy may yet arrive.
      throw new CallException.NotDelivered("it has its limit of open transactions");
    }
    ShardTransaction transaction = transactions.begin(id, request.statement().database(), true);
    transaction.answers().noteRepeated(request.repeated());
    long version = request.statement().schemaVersion();
    transaction
        .answers()
        .answerStatementWith(
            new RunningStatement(
                    term,
                    transactions,
                    reads,
                    transaction,
                    request.statement(),
                    new StatementRequests.Origin(version, null, null),
                    Deferral.NONE,
                    true)
                .start()
                .thenCompose(reply ->
                    transaction.hasWrites()
                        ? commit(transaction, reply, version)
                        : endWithoutCommit(transaction, reply)));
    return attach(transaction);
  }

  public CompletableFuture<Answer> execute(Execute request) {
    Step step = request.step();
    transactions.beginIfNew(step, request.statement().database());
    boolean acted = checksKeys(request) && transactions.inheritedWritesOf(step);
    ShardTransaction transaction = transactions.enter(acted ? step.keepingItself() : step);
    if (transaction.answers().statement() == null) {
      // A write's answer tells what it found. Asking while it waits holds a hot row no longer.
      CompletableFuture<Void> ledAtStart = term.confirmBrief();
      transaction.readsAt(request.origin().snapshot());
      RunningStep running = stepFor(request, transaction, acted);
      transaction
          .answers()
          .answerStatementWith(
              running
                  .start()
                  .thenCompose(reply -> {
                    // Locks without writes are not checked at the commit, so they are now.
                    boolean wrote =
                        reply instanceof Reply.Page
                            && (transaction.writes().wroteIn(step.number())
                                || (!request.statement().arguments().rows().isEmpty()
                                    && transaction.staging().moving() != null));
                    return whenTrue(transaction, !wrote)
                        .thenCompose(_ -> ledAtStart)
                        .thenCompose(_ -> succession.stepFinished(transaction))
                        .thenApply(_ ->
                            new Answer(
                                reply,
                                transaction.token(),
                                transaction.lockWaitNanos(),
                                StatementRequests.NO_POSITION,
                                transaction.staging().writes() != null,
                                transaction.isAhead(),
                                cuts.seen(),
                                running.keyReport()));
                  }));
    }
    int pageBytes = request.statement().arguments().pageBytes();
    return attach(transaction).thenApply(answer -> answer.within(pageBytes));
  }

  private static boolean checksKeys(Execute request) {
    return request.statement().plan().equals(Plan.CHECK_KEYS.encoded());
  }

  private RunningStep stepFor(Execute request, ShardTransaction transaction, boolean acted) {
    StatementRequests.Statement statement = request.statement();
    if (acted) {
      return new InheritedCheck(
          term, transactions, reads, transaction, statement, request.deferral());
    }
    return checksKeys(request)
        ? new RunningCheck(term, transactions, reads, transaction, statement, request.deferral())
        : new RunningStatement(
            term,
            transactions,
            reads,
            transaction,
            statement,
            request.origin(),
            request.deferral(),
            request.whole());
  }

  public CompletableFuture<Done> rewind(StatementRequests.Rewind request) {
    if (transactions.find(request.step().transaction()) != null) {
      transactions.enter(request.step());
    }
    return locksFreed();
  }

  /** Completes once every commit on which a transaction's updates rest is applied here. */
  public CompletableFuture<Done> awaitEarlierWriters(
      StatementRequests.AwaitEarlierWriters request) {
    ShardTransaction transaction = transactions.find(request.transaction());
    CompletableFuture<Void> turn =
        transaction == null ? null : transactions.earlyReleases().turnOf(transaction);
    if (turn != null) {
      return turn.thenCompose(_ -> awaitEarlierWriters(request));
    }
    int step = transaction == null || transaction.isRunningStatement() ? -1 : transaction.step();
    return CompletableFuture.allOf(term.settled(), term.confirm())
        .thenApply(_ -> {
          // A late copy of the request says nothing of the steps that were taken meanwhile.
          if (transaction != null && transaction.step() == step) {
            transaction.caughtUp();
          }
          return Done.DONE;
        });
  }

  /** Says whether a commit is drained, once it is or once the gateway should hear something. */
  public CompletableFuture<StatementRequests.Drained> awaitDrain(
      StatementRequests.AwaitDrain request) {
    return transactions
        .stager()
        .drains()
        .awaitAtMost(request.transaction(), ShardTerm.TICK.multipliedBy(CALLER_TICKS))
        .thenApply(StatementRequests.Drained::new);
  }

  /** Says whether its writes are translated, once they are or the gateway should hear something. */
  public CompletableFuture<StatementRequests.Translated> awaitTranslation(
      StatementRequests.AwaitTranslation request) {
    CompletableFuture<Void> work = committer.beforeVote(transactions.enter(request.step()));
    if (work == null) {
      return CompletableFuture.completedFuture(new StatementRequests.Translated(true));
    }
    // The gateway asks again, since another swap may have come meanwhile.
    return CompletableFuture.anyOf(work, term.after(ShardTerm.TICK.multipliedBy(CALLER_TICKS)))
        .thenApply(_ -> new StatementRequests.Translated(false));
  }

  public Done interrupt(StatementRequests.Interrupt request) {
    ShardTransaction transaction = transactions.find(request.transaction());
    if (transaction != null) {
      transactions.stopStatement(
          transaction,
          new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    }
    return Done.DONE;
  }

  public CompletableFuture<Done> rollback(StatementRequests.Rollback request) {
    transactions.rollBack(request.transaction());
    return locksFreed();
  }

  /** Until the log has it, the next leader would take the locks again. */
  private CompletableFuture<Done> locksFreed() {
    return transactions.saves().settled().thenApply(_ -> Done.DONE);
  }

  public Done keepAlive(StatementRequests.KeepAlive request) {
    for (TransactionId id : request.transactions()) {
      ShardTransaction transaction = transactions.find(id);
      if (transaction != null && transaction.stage() == Stage.OPEN) {
        transaction.heardFromGateway();
      }
    }
    return Done.DONE;
  }

  public void tick() {
    transactions.moveHistory().trim();
    for (ShardTransaction transaction : transactions.all()) {
      transaction
          .answers()
          .answerSlowCaller(
              CALLER_TICKS, () -> answer(new Reply.Running(), StatementRequests.NO_POSITION));
      if (transaction.stage() != Stage.OPEN) {
        continue;
      }
      if (transaction.countIdleTick() > Transactions.EXPIRY_TICKS) {
        abandon(transaction);
      } else if (transaction.doom() == null
          && term.shard().role().database(transaction.database()) == null) {
        transactions.doom(transaction, ShardTerm.missingDatabase());
      }
    }
  }

  private void abandon(ShardTransaction transaction) {
    if (transaction.autocommit()) {
      transactions.stopStatement(transaction, Transactions.lost());
    } else {
      transactions.end(transaction);
    }
  }

  private CompletableFuture<Answer> commit(
      ShardTransaction transaction, Reply reply, long version) {
    return committer
        .commit(transaction, reply, List.of())
        .thenApply(position -> committed(transaction.id(), reply, position))
        .exceptionallyCompose(failure -> {
          if (!(Futures.cause(failure) instanceof SqlException refusal)
              || transaction.stage() != Stage.COMMITTING) {
            return CompletableFuture.failedFuture(failure);
          }
          Database database = term.shard().role().database(transaction.database());
          boolean swapped = database != null && database.schema().version() > version;
          return endWithoutCommit(
              transaction,
              database != null && swapped
                  ? new Reply.Stale(database.schema())
                  : Reply.Failed.of(refusal));
        });
  }

  /** If another copy may still arrive, the reply is logged, or that copy could commit after all. */
  private CompletableFuture<Answer> endWithoutCommit(ShardTransaction transaction, Reply reply) {
    transaction.logged();
    transactions.undoAfter(transaction, 0);
    return whenTrue(transaction, true)
        .thenCompose(_ ->
            transaction.answers().mayBeRepeated()
                ? term.propose(
                    new ShardCommand.Commit(
                        transaction.id(),
                        transaction.database(),
                        List.of(),
                        reply,
                        List.of(),
                        term.epochMillis()))
                : CompletableFuture.completedFuture(0L))
        .thenApply(_ -> {
          transactions.end(transaction);
          return answer(reply, StatementRequests.NO_POSITION);
        });
  }

  /** Completes once what the transaction has read may be told to a client. */
  private CompletableFuture<Void> whenTrue(ShardTransaction transaction, boolean confirm) {
    CompletableFuture<Void> applied =
        transaction.takeSawUnapplied() ? term.settled() : CompletableFuture.completedFuture(null);

    return confirm ? applied.thenCompose(_ -> term.confirm()) : applied;
  }

  private CompletableFuture<Answer> attach(ShardTransaction transaction) {
    transaction.heardFromGateway();
    return transaction.answers().attachCaller();
  }

  private Answer answer(Reply reply, long position) {
    return new Answer(reply, 0, 0, position, false, false, cuts.seen(), null);
  }

  private Answer committed(TransactionId id, Reply reply, long position) {
    return new Answer(
        reply,
        0,
        0,
        position,
        transactions.stager().drains().includes(id),
        false,
        cuts.seen(),
        null);
  }
}
