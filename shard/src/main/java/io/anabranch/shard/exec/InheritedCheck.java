package io.anabranch.shard.exec;

import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.List;

/**
 * A {@link RunningCheck} that an earlier leader finished, but whose answer was lost. It is only
 * answered again: its writes were saved, and the actions that made them were not. The keys are
 * checked anew before the commit, like those of any inherited transaction.
 */
final class InheritedCheck extends RunningStep {
  InheritedCheck(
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
    finish(new Reply.Page(List.of(), 0, List.of(), null, false));
  }

  @Override
  List<TableId> writtenByKeys() {
    return Reference.allOf(term.database(transaction.database()).schema()).stream()
        .filter(reference ->
            reference.key().options().onUpdate().writes()
                || reference.key().options().onDelete().writes())
        .map(reference -> reference.child().id())
        .filter(transaction.tables()::contains)
        .distinct()
        .toList();
  }
}
