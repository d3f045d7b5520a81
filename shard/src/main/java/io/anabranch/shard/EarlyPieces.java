package io.anabranch.shard;

import io.anabranch.raft.StateMachine.Command;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.store.PackedEntries;
import io.anabranch.store.Store;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a large piece to its scratch off the loop, just before its command is applied. The command
 * is committed and is the next, so after a crash or in a copy it only writes the same again.
 */
final class EarlyPieces {
  /**
   * A piece of the size that is used beside other work is mostly smaller, and not worth a thread.
   */
  private static final int LEAST_BYTES_PER_UNIT = 128;

  private record Attempt(Store store, long index, CompletableFuture<Boolean> written) {}

  private final Replica replica;
  private @Nullable Attempt last;

  EarlyPieces(Replica replica) {
    this.replica = replica;
  }

  /** Returns whether a command is large enough, and has not been looked at. */
  boolean mayTake(Command command) {
    return command.data().length() >= LEAST_BYTES_PER_UNIT * replica.stagingLimits().sliceCost()
        && attemptAt(command.index()) == null;
  }

  /** Returns the end of the write, or null if there is none to make. */
  @Nullable CompletableFuture<?> write(long index, ShardCommand command) {
    Store store = replica.store();
    if (!(command instanceof ShardCommand.Stage(_, StagedWrites staged, PackedEntries entries))
        || staged == null) {
      return null;
    }
    CompletableFuture<Boolean> written =
        replica
            .scheduler()
            .offload(() -> store.putScratchEarly(staged.scratch(), entries))
            .exceptionally(_ -> false);
    last = new Attempt(store, index, written);
    return written;
  }

  /** Returns what is left to apply of a command. That is all of it if its write failed. */
  ShardCommand restOf(long index, ShardCommand command) {
    Attempt attempt = attemptAt(index);
    return attempt != null
            && attempt.written().getNow(false)
            && command instanceof ShardCommand.Stage stage
        ? new ShardCommand.Stage(stage.transaction(), stage.staged(), PackedEntries.NONE)
        : command;
  }

  private @Nullable Attempt attemptAt(long index) {
    return last != null && last.index() == index && last.store().equals(replica.store())
        ? last
        : null;
  }
}
