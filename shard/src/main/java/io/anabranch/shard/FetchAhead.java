package io.anabranch.shard;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.raft.StateMachine.Command;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.store.RootEditor;
import io.anabranch.store.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has all that the next commands will read from the disk fetched at once, before they apply. */
final class FetchAhead {
  /** A rehearsal of so much takes a few milliseconds. */
  private static final long MOST_BYTES = 128 << 10;

  private final Replica replica;
  private long rehearsedIndex;

  FetchAhead(Replica replica) {
    this.replica = replica;
  }

  /** Returns whether a command must wait for its rehearsal. */
  boolean isDue(Command command) {
    return command.index() > rehearsedIndex && replica.store().wantsRehearsals();
  }

  /** Rehearses the first of the commands. Returns the end of their fetches, or null for none. */
  @Nullable CompletableFuture<?> start(
      List<Command> commands, Function<Bytes, ShardCommand> decoder) {
    try {
      return replica.store().rehearse(rows -> rehearse(rows, commands, decoder));
    } catch (StoreException | SqlException _) {
      // Applying meets the same trouble, and knows what to do about it.
      return null;
    }
  }

  private void rehearse(
      RootEditor rows, List<Command> commands, Function<Bytes, ShardCommand> decoder) {
    long bytes = 0;
    for (Command logged : commands) {
      if (bytes > 0 && bytes + logged.data().length() > MOST_BYTES) {
        return;
      }
      ShardCommand command = decoder.apply(logged.data());
      boolean alone = !(command instanceof ShardCommand.Transactional);
      if (alone && bytes > 0) {
        return;
      }
      rehearsedIndex = logged.index();
      MemoryAccount.LARGE_ROWS.runIfSmall(() -> {
        rehearse(rows, command);
        return true;
      });
      // Such a command may change the tables under those that follow it.
      bytes += alone ? MOST_BYTES : logged.data().length();
    }
  }

  private void rehearse(RootEditor rows, ShardCommand command) {
    switch (command) {
      case ShardCommand.Commit commit ->
          replica.role().rehearseCommit(rows, commit.database(), commit.changes());
      // Its conclusion may come in the same batch.
      case ShardCommand.Prepare prepare when prepare.prepared().rider() == null ->
          rehearse(rows, prepare.prepared());
      case ShardCommand.Conclude conclude when conclude.commit() ->
          rehearse(rows, replica.state().prepared().get(conclude.transaction()));
      case ShardCommand.ForRole forRole -> replica.role().rehearse(rows, forRole.command());
      default -> {}
    }
  }

  private void rehearse(RootEditor rows, @Nullable Prepared prepared) {
    if (prepared != null) {
      replica.role().rehearseCommit(rows, prepared.database(), prepared.changes());
    }
  }
}
