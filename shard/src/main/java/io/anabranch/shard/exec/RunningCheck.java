package io.anabranch.shard.exec;

import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A step that only does what earlier ones have left foreign keys to do. */
final class RunningCheck extends RunningStep {
  RunningCheck(
      ShardTerm term,
      Transactions transactions,
      Reads reads,
      ShardTransaction transaction,
      Statement statement,
      Deferral deferral) {
    super(term, transactions, reads, transaction, statement, deferral);
  }

  @Override
  void prepare() {
    CompletableFuture<Void> obstacle = reads.obstacle(statement, transaction);
    if (obstacle == null) {
      keepKeys(true, () -> finish(new Reply.Page(List.of(), 0, List.of(), null, false)));
    } else {
      after(obstacle, _ -> prepare());
    }
  }
}
