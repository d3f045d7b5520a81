package io.anabranch.branching.production;

import com.google.common.collect.Comparators;
import io.anabranch.base.Wire;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.term.DiskWatch;
import io.anabranch.store.Batch;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the moments to which a branch can be taken back, and compares moments with the log. */
record MomentServer(ShardHost host, Supplier<ProductionData> data, AgeLimit age) {
  private static final Set<NodeKind> CATALOG = Set.of(NodeKind.CATALOG);

  /** Newest first, so that one seek finds the last before a time. */
  private static final MetaKey<Moment> MOMENTS = MetaKey.named("moment", Moment.class);

  /** A search for old moments passes those that were lately deleted, so few notes make one. */
  private static final int NOTES_PER_SEARCH = 64;

  private static final int MOST_EXPIRED = 10_000;
  private static final int MOST_COMPARED = 64;
  private static final Duration CLOCKS_APART = Duration.ofSeconds(10);

  /** Keeps one moment, and forgets those of some times. */
  record Note(Moment moment, List<Instant> expired) {
    void apply(Batch batch) {
      expired.forEach(time -> keyOf(time).delete(batch));
      keyOf(moment.time()).write(batch, moment);
    }
  }

  private static MetaKey<Moment> keyOf(Instant time) {
    return MOMENTS.at(Long.MAX_VALUE - Comparators.max(Instant.EPOCH, time).toEpochMilli());
  }

  void register(Handlers handlers) {
    handlers.serve(MomentRequests.Keep.class, CATALOG, keep -> keep(keep.moment()));
    handlers.serveAsLeader(
        MomentRequests.Find.class,
        CATALOG,
        find -> until(find.time(), MOST_COMPARED).thenApply(MomentServer::latest));
    handlers.serveAsLeader(MomentRequests.Trace.class, CATALOG, trace -> trace(trace.moment()));
  }

  /**
   * A later leader of the catalog may have a slower clock, and so give a later moment an earlier
   * time.
   */
  private static MomentRequests.Found latest(List<Moment> newestFirst) {
    return new MomentRequests.Found(
        newestFirst.stream()
            .filter(
                moment -> moment.time().plus(CLOCKS_APART).isAfter(newestFirst.getFirst().time()))
            .max(Comparator.comparingLong(Moment::stamp))
            .orElse(null));
  }

  /** The newest of the old moments stays, since nothing may have been written for long after it. */
  private CompletableFuture<Done> keep(Moment moment) {
    // Reads would wait for an entry that a full store cannot apply. A refusal would have the
    // catalog begin a new moment each second, which logs an entry too.
    if (host.store().freeDiskBytes() < DiskWatch.FLOOR_BYTES) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    CompletableFuture<List<Moment>> old =
        host.scheduler().random().nextInt(NOTES_PER_SEARCH) == 0
            ? until(age.oldest(), MOST_EXPIRED)
            : CompletableFuture.completedFuture(List.of());
    return old.thenComposeAsync(
            found -> {
              var note = new Note(moment, found.stream().skip(1).map(Moment::time).toList());
              return host.propose(
                  Wire.encode(RoleCommand.class, new RoleCommand(0, null, note, null)));
            },
            host.loop())
        .thenApply(_ -> Done.DONE);
  }

  /** Reads the last moments at or before a time, newest first. */
  private CompletableFuture<List<Moment>> until(Instant time, int most) {
    Snapshot snapshot = host.store().snapshot();
    var range = new KeyRange(keyOf(time).key(), keyOf(Instant.EPOCH).key());
    return host.scheduler()
        .offload(() -> {
          List<Moment> found = new ArrayList<>();
          try (RowCursor cursor = snapshot.scanMeta(range)) {
            while (found.size() < most && cursor.next()) {
              found.add(MOMENTS.decode(cursor.value()));
            }
          }
          return found;
        })
        .whenComplete((_, _) -> snapshot.close());
  }

  private CompletableFuture<MomentRequests.Traced> trace(Moment moment) {
    long start = moment.starts().get(host.shard());
    boolean idle = start == data.get().position();
    return passes(moment.positions().get(host.shard()), moment.checksums().get(host.shard()))
        .thenCombine(
            entryAfter(start),
            (same, next) ->
                new MomentRequests.Traced(
                    same && (idle || next.isPresent()),
                    next.map(entry -> Instant.ofEpochMilli(entry.tail().epochMillis()))
                        .orElse(null)));
  }

  /** Says whether the log has this checksum at a position. Completes on the loop. */
  CompletableFuture<Boolean> passes(long position, long checksum) {
    return position == data.get().position()
        ? CompletableFuture.completedFuture(checksum == data.get().logChecksum())
        : entryAfter(position)
            .thenApplyAsync(
                next -> next.filter(entry -> entry.previousChecksum() == checksum).isPresent(),
                host.loop());
  }

  private CompletableFuture<Optional<LogEntry>> entryAfter(long position) {
    Store store = host.store();
    return host.scheduler()
        .offload(() ->
            MemoryAccount.LARGE_ROWS.run(() -> store.readLog(position + 1, 1)).stream()
                .map(LogEntry::new)
                .filter(LogEntry::intact)
                .findFirst());
  }
}
