package io.anabranch.catalog.state;

import io.anabranch.api.AuditLog;
import io.anabranch.api.Json;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.net.Done;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.StateMachine;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's state machine. It lives in memory, and is written out whole when the log has grown.
 */
public final class CatalogReplica implements StateMachine<Done> {
  private static final Logger AUDIT = LoggerFactory.getLogger("audit");
  private final Path folder;
  private final Scheduler scheduler;
  private final Supplier<RaftGroup<Done>> raft;
  private final Consumer<CatalogTerm> onLeading;
  private volatile StateFile applied;
  private volatile long durableIndex;
  private @Nullable CatalogTerm term;

  /**
   * Opens the state in a folder. The listener is called on the replica's loop and must not wait.
   */
  public CatalogReplica(
      Path folder,
      Scheduler scheduler,
      Supplier<RaftGroup<Done>> raft,
      Consumer<CatalogTerm> onLeading) {
    this.folder = folder;
    this.scheduler = scheduler;
    this.raft = raft;
    this.onLeading = onLeading;
    this.applied = StateFile.recover(folder);
    this.durableIndex = applied.index();
  }

  /** Returns what this replica has applied, which may be out of date. */
  public CatalogState state() {
    return applied.state();
  }

  @Override
  public long appliedIndex() {
    return applied.index();
  }

  @Override
  public List<Done> apply(List<Command> commands) {
    var replay = new Replay(applied.state());
    for (Command command : commands) {
      for (Edit edit : Wire.decode(Edit.Batch.class, command.data()).edits()) {
        replay.apply(edit);
        if (term != null && edit instanceof Edit.Audit(AuditLog.Entry entry)) {
          AUDIT.info("{}", Json.write(entry));
        }
      }
      applied = new StateFile(command.index(), replay.state());
    }
    if (term != null) {
      term.advance(applied.state());
    }
    return Collections.nCopies(commands.size(), Done.DONE);
  }

  @Override
  public void startLeading(long number) {
    term = new CatalogTerm(number, raft.get(), scheduler, applied.state());
    onLeading.accept(term);
  }

  @Override
  public void stopLeading() {
    if (term != null) {
      term.end();
      term = null;
    }
  }

  @Override
  public long durableIndex() {
    return durableIndex;
  }

  @Override
  public synchronized void flush() {
    save(applied);
  }

  @Override
  public long checkpoint(Path target) {
    StateFile copy = applied;
    copy.write(target);
    return copy.index();
  }

  @Override
  public CompletableFuture<Void> install(Path source) {
    return scheduler.offload(() -> replace(StateFile.read(source))).thenAccept(_ -> {});
  }

  /** The snapshot may have a lower index than the state, if the group went on without that. */
  private synchronized StateFile replace(StateFile installed) {
    save(installed);
    applied = installed;
    return installed;
  }

  private void save(StateFile file) {
    file.write(folder);
    durableIndex = file.index();
  }
}
