package io.anabranch.branching.past;

import com.google.common.base.Verify;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.budget.Buffers;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.RewindStep;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.shard.role.BuildQuorum;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Takes one branch back to a moment, on a thread of the leader's. */
final class Journey {
  /** What one command may undo, which is several thousand small rows. */
  private static final int STEP_HEAP_BYTES = 2 << 20;

  /** Production decodes them between its writes. */
  private static final int CHANGES_PER_READ = 8;

  private static final long DISK_RESERVE_BYTES = 512L << 20;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private final MirrorHost host;
  private final ProductionLink production;
  private final BranchRequests.Rewind order;
  private final Hold hold;
  private final BooleanSupplier leading;
  private final long total;
  private volatile long done;
  private volatile Map<TableId, String> failed = Map.of();
  private CompletableFuture<Void> inFlight = CompletableFuture.completedFuture(null);

  Journey(
      MirrorHost host,
      ProductionLink production,
      BranchRequests.Rewind order,
      Hold hold,
      BooleanSupplier leading) {
    this.host = host;
    this.production = production;
    this.order = order;
    this.hold = hold;
    this.leading = leading;
    total = hold.at().position() - order.moment().starts().get(host.shard().shard());
  }

  BranchRequests.Rewinding report(BranchRequests.Rewinding.State state) {
    return new BranchRequests.Rewinding(state, done, total, failed.isEmpty() ? null : failed);
  }

  Done run() {
    NavigableMap<Long, SchemaChange> history = readHistory();
    send(
        new RewindStep.Leave(
            order.moment().stamp(), history, missing().isEmpty() ? null : missing()));
    settle();
    LogTail at = undoLog(history.descendingMap().values().iterator());
    if (!history.isEmpty()) {
      send(new RewindStep.Reshape(order.schema()));
      settle();
      awaitBuilds();
    }
    send(new RewindStep.Arrive(at));
    settle();
    return Done.DONE;
  }

  private NavigableMap<Long, SchemaChange> readHistory() {
    NavigableMap<Long, SchemaChange> history = new TreeMap<>();
    long end = hold.mirror().schema().version();
    for (long from = order.schema().version(); from < end; from += CHANGES_PER_READ) {
      var some = new FeedRequests.ReadHistory(from, Math.min(end, from + CHANGES_PER_READ));
      history.putAll(patiently(() -> production.ask(some)).byVersion());
    }
    return history;
  }

  /** Returns the last position through which nothing was undone. */
  private LogTail undoLog(Iterator<SchemaChange> swaps) {
    var log =
        new BackwardLog(
            from -> production.readLog(from, Duration.ZERO).run().entries(),
            hold.at(),
            hold.at().position() - total);
    Buffers buffers = host.scheduler().budget().buffers();
    var undoing = new Undoing(order.schema(), missing().keySet());
    LogTail at = hold.at();
    while (log.entriesLeft() > 0) {
      try (var page =
          patiently(() ->
              buffers.read(log::next, Journey::lengthOf, () -> host.onLoop(this::requireWanted)))) {
        at = undo(page.value(), undoing, swaps).orElse(at);
      }
      done = total - log.entriesLeft();
    }
    Verify.verify(!swaps.hasNext(), "the change log lacks a swap");
    requireNone(undoing.failed());
    send(new RewindStep.Undo(undoing.take()));
    settle();
    Failpoints.reach("past.undone");
    return at;
  }

  private Map<TableId, String> missing() {
    return Objects.requireNonNullElse(order.missing(), Map.of());
  }

  /** Rows change shards with their keys, so all shards must start again without such a table. */
  private void requireNone(Map<TableId, String> unfit) {
    for (Table table : hold.mirror().schema().tables()) {
      if (order.missing() == null && unfit.containsKey(table.id())) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "table \"%s\": %s"
                .formatted(
                    order.schema().findTable(table.id()).orElse(table).name(),
                    unfit.get(table.id())));
      }
    }
    if (!unfit.isEmpty()) {
      failed = unfit;
      throw new CallException.NotDelivered("some tables cannot be taken back in time");
    }
  }

  private static long lengthOf(List<LogEntry> page) {
    return page.stream().mapToLong(LogEntry::length).sum();
  }

  /** Returns the position before the oldest entry that was undone, if any was. */
  private Optional<LogTail> undo(
      List<LogEntry> page, Undoing undoing, Iterator<SchemaChange> swaps) {
    LogTail at = null;
    for (LogEntry entry : page) {
      if (undo(entry, undoing, swaps)) {
        at =
            new LogTail(entry.position() - 1, entry.previousChecksum(), entry.tail().epochMillis());
      }
    }
    // A large row's command must not outlast the room that was lent for it.
    if (lengthOf(page) > STEP_HEAP_BYTES) {
      settle();
    }
    return Optional.ofNullable(at);
  }

  private boolean undo(LogEntry entry, Undoing undoing, Iterator<SchemaChange> swaps) {
    switch (entry.event()) {
      case LogEvent.Swapped _ -> undoing.swapped(swaps.next());
      case LogEvent.Commit(List<RowChange> changes)
          when entry.origin().stamp() > order.moment().stamp() -> {
        for (RowChange change : changes.reversed()) {
          undoing.committed(change);
          if (undoing.heapBytes() >= STEP_HEAP_BYTES) {
            send(new RewindStep.Undo(undoing.take()));
          }
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void awaitBuilds() {
    CompletableFuture<Void> built =
        host.onLoop(() -> {
          requireWanted();
          Branch branch = host.data().started(order.branch());
          if (Objects.requireNonNull(branch.pending()).isRefused()) {
            throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the merges since then cannot be undone");
          }
          return host.shard().awaitTrees(branch.switchTrees(), BuildQuorum.SERVING_REPLICA);
        });
    try {
      while (!built.isDone()) {
        host.scheduler().await(CompletableFuture.anyOf(built, host.scheduler().after(RETRY_PAUSE)));
        host.onLoop(this::requireWanted);
      }
      host.scheduler().await(built);
    } finally {
      host.shard().loop().execute(() -> built.cancel(false));
    }
  }

  /** Outlasts a failover of production, which need not cost the work so far. */
  private <T> T patiently(Supplier<T> read) {
    while (true) {
      try {
        return read.get();
      } catch (CallException _) {
        host.onLoop(this::requireWanted);
        host.scheduler().sleep(RETRY_PAUSE);
      }
    }
  }

  /** Logs a step once the one before is applied, so that none can follow a step that was lost. */
  private void send(RewindStep step) {
    Bytes command = new MirrorCommand.Rewind(order.branch(), hold.freeze(), step).encode();
    settle();
    inFlight =
        host.onLoop(() -> {
          requireWanted();
          if (host.data().store().freeDiskBytes() < DISK_RESERVE_BYTES) {
            throw new SqlException(
                SqlState.DISK_FULL, "a branch shard has no room for the earlier rows");
          }
          return host.shard().propose(command);
        });
  }

  private void settle() {
    host.scheduler().await(inFlight);
  }

  private Done requireWanted() {
    if (!leading.getAsBoolean() || !host.data().isPausedIn(order.branch(), hold.freeze())) {
      throw new CallException.NotDelivered("the branch's way back in time was interrupted");
    }
    return Done.DONE;
  }
}
