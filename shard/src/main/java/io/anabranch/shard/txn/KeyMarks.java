package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.KeyMark;
import io.anabranch.protocol.ShardRequests.ReadKeyMark;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client that walks a table by key tell whether any row has taken another key on this shard
 * meanwhile. The mark changes when the statement runs, and so ahead of its commit in the log,
 * whichever leader makes that.
 */
public record KeyMarks(ShardTerm term, Transactions transactions) {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  void note(ShardTransaction transaction, TableId table) {
    if (transaction.database().equals(DatabaseId.PRODUCTION)
        && transaction.moves().addNewKey(table)
        && markOf(table) != null) {
      log(table, /* saves= */ false);
    }
  }

  public CompletableFuture<KeyMark> read(ReadKeyMark request) {
    TableId table = request.table();
    if (markOf(table) == null || request.begins()) {
      log(table, /* saves= */ true);
    }
    return term.settled()
        .thenCompose(_ -> term.confirm())
        .thenCompose(_ -> {
          var mark = new KeyMark(Objects.requireNonNull(markOf(table)));
          return ended(request.begins() ? moving(table) : List.of(), term.nanos())
              .thenApply(_ -> mark);
        });
  }

  private @Nullable Long markOf(TableId table) {
    return term.state().keyMark(table, term.shard().role());
  }

  /** If this entry is lost, so are all later ones of the term. */
  private void log(TableId table, boolean saves) {
    var _ = term.propose(new ShardCommand.MarkKeys(table, term.epochMillis(), saves));
  }

  private List<TransactionId> moving(TableId table) {
    return transactions.all().stream()
        .filter(each -> each.database().equals(DatabaseId.PRODUCTION))
        .filter(each -> each.moves().mayHaveNewKey(table) && mayHaveWritten(each, table))
        .map(ShardTransaction::id)
        .toList();
  }

  private static boolean mayHaveWritten(ShardTransaction transaction, TableId table) {
    return !transaction.moves().isInherited()
        || transaction.staging().writes() != null
        || transaction.writes().changes().stream().anyMatch(change -> change.table().equals(table));
  }

  private CompletableFuture<Void> ended(List<TransactionId> open, long sinceNanos) {
    if (open.stream().allMatch(id -> transactions.find(id) == null)) {
      return CompletableFuture.completedFuture(null);
    }
    if (term.nanos() - sinceNanos > PATIENCE.toNanos()) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE,
          "a transaction that may have changed keys of the table is still open");
    }
    return term.after(ShardTerm.TICK).thenCompose(_ -> ended(open, sinceNanos));
  }
}
