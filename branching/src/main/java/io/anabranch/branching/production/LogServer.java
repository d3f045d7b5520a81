package io.anabranch.branching.production;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Waiters;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.store.LogExtent;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Hands the change log to the mirror. It keeps nothing for a reader, so none can stall production.
 */
final class LogServer {
  static final Set<NodeKind> READERS = Set.of(NodeKind.BRANCH_SHARD);
  private static final int PAGE_BYTES = 1 << 20;
  private static final int SLICE_BYTES = 8 << 20;

  private final ShardHost host;
  private final Supplier<ProductionData> data;
  private final Waiters waiters;
  private final BooleanSupplier leading;
  private final Semaphore firstRead = new Semaphore(1);
  private final PacedReads repeatedReads;

  /** The last position that has been read. */
  private final AtomicLong furthest = new AtomicLong();

  LogServer(
      ShardHost host, Supplier<ProductionData> data, Waiters waiters, BooleanSupplier leading) {
    this.host = host;
    this.data = data;
    this.waiters = waiters;
    this.leading = leading;
    repeatedReads = new PacedReads(host.scheduler());
  }

  void register(Handlers handlers) {
    handlers.serve(FeedRequests.ReadLog.class, READERS, this::read);
    handlers.serveAsLeader(
        FeedRequests.ReadHistory.class,
        READERS,
        read -> CompletableFuture.completedFuture(history(read)));
    handlers.serveAsLeader(
        ShardRequests.ReadChange.class,
        Set.of(NodeKind.CATALOG),
        read -> CompletableFuture.completedFuture(changeFrom(read.fromVersion())));
  }

  /**
   * Applied entries are right whoever leads, so only "nothing new" is worth a round of heartbeats.
   * A deposed leader soon has nothing else to say.
   */
  private CompletableFuture<FeedRequests.LogPage> read(FeedRequests.ReadLog read) {
    BooleanSupplier logged = () -> data.get().position() >= read.from();
    if (leading.getAsBoolean() && logged.getAsBoolean()) {
      return page(read);
    }
    return host.confirmLeadership()
        .thenCompose(_ -> waiters.until(logged, Duration.ofMillis(read.waitMillis())))
        // A replica whose store failed meanwhile may have gone back, and must not report lost
        // writes.
        .thenCompose(_ ->
            data.get().position() < read.from() - 1
                ? host.confirmLeadership()
                : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> page(read));
  }

  private FeedRequests.Changes history(FeedRequests.ReadHistory read) {
    NavigableMap<Long, SchemaChange> changes = new TreeMap<>();
    for (long version = read.fromVersion(); version < read.toVersion(); version++) {
      changes.put(version, changeFrom(version));
    }
    return new FeedRequests.Changes(changes);
  }

  private SchemaChange changeFrom(long version) {
    return ProductionData.HISTORY.at(version).read(host.store()).orElseThrow();
  }

  private CompletableFuture<FeedRequests.LogPage> page(FeedRequests.ReadLog read) {
    Store store = data.get().store();
    long last = data.get().position();
    Wholeness wholeness = host.wholeness();
    LogExtent held = store.logExtent();
    long first = held.first() <= held.last() ? held.first() : last + 1;
    if (read.from() < first || read.from() > last) {
      return CompletableFuture.completedFuture(
          new FeedRequests.LogPage(first, last, 0, new LogRun(Bytes.EMPTY), wholeness));
    }
    Supplier<FeedRequests.LogPage> page =
        () -> MemoryAccount.LARGE_ROWS.run(() -> readPage(store, read, first, last, wholeness));
    // First reads cannot outrun production's own writes, so only repeated ones are slowed.
    return read.from() > furthest.get() && firstRead.tryAcquire()
        ? host.scheduler().offload(page).whenComplete((_, _) -> firstRead.release())
        : repeatedReads.run(page, done -> (long) done.run().bytes().length() + done.bytesLeft());
  }

  private FeedRequests.LogPage readPage(
      Store store, FeedRequests.ReadLog read, long first, long last, Wholeness wholeness) {
    List<Bytes> entries = entries(store, read.from());
    furthest.accumulateAndGet(read.from() + entries.size() - 1, Math::max);
    // Only an entry that is a page by itself can be larger than a slice.
    int whole = entries.size() == 1 ? LogRun.lengthOf(entries.getFirst()) : 0;
    if (whole <= SLICE_BYTES) {
      return new FeedRequests.LogPage(
          first, last, 0, LogRun.of(Lists.transform(entries, LogEntry::new)), wholeness);
    }
    int end = Math.min(whole, read.offset() + SLICE_BYTES);
    return new FeedRequests.LogPage(
        first,
        last,
        whole - end,
        LogRun.sliceOf(entries.getFirst(), read.offset(), end),
        wholeness);
  }

  private List<Bytes> entries(Store store, long from) {
    try {
      return store.readLog(from, PAGE_BYTES);
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.DAMAGED) {
        host.loop().execute(() -> host.refetch("the change log is damaged: " + e.getMessage()));
      }
      throw e;
    }
  }
}
