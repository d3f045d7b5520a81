package io.anabranch.branching.production;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.support.Digests;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Leases;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Snapshot;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Shows production's rows at one position to a branch that is being verified. */
final class PinServer implements AutoCloseable {
  private static final int MAX_PINS = 32;
  private static final int RUN_BYTES = 4 << 20;

  private record Pin(Snapshot snapshot, Tables tables) {}

  private record Scanned(FeedRequests.Run run, long bytes) {}

  private final Leases<Long, Pin> pins;

  PinServer(ShardHost host, Supplier<ProductionData> data, Handlers handlers) {
    pins = new Leases<>(host, MAX_PINS, pin -> pin.snapshot().close());
    var reads = new PacedReads(host.scheduler());
    handlers.serveAsLeader(
        FeedRequests.Pin.class,
        LogServer.READERS,
        _ -> {
          long id = host.scheduler().random().nextLong();
          pins.grant(id, new Pin(host.store().snapshot(), data.get().tables().current()));
          return CompletableFuture.completedFuture(
              new FeedRequests.Pinned(id, data.get().position()));
        });
    handlers.serveAsLeader(
        FeedRequests.ReadPinned.class,
        LogServer.READERS,
        read -> {
          Pin pin =
              pins.use(read.id())
                  .orElseThrow(() ->
                      new SqlException(
                          SqlState.SERIALIZATION_FAILURE,
                          "production no longer holds the view that was being verified"));
          return reads.run(() -> run(pin, read), Scanned::bytes).thenApply(Scanned::run);
        });
    handlers.serve(
        FeedRequests.Unpin.class,
        LogServer.READERS,
        unpin -> CompletableFuture.completedFuture(pins.release(unpin.id())));
  }

  private static Scanned run(Pin pin, FeedRequests.ReadPinned read) {
    NavigableMap<Bytes, Bytes> rows = new TreeMap<>();
    long digest = 0;
    long bytes = 0;
    try (RowCursor cursor =
        pin.snapshot()
            .tree(pin.tables().placement(read.table()).rows(), null)
            .scan(new KeyRange(read.from(), null), false)) {
      while (cursor.next()) {
        if (bytes >= RUN_BYTES) {
          return new Scanned(
              new FeedRequests.Run(new KeyRange(read.from(), cursor.key()), digest, rows), bytes);
        }
        digest += Digests.of(cursor);
        bytes += cursor.key().length() + cursor.value().length();
        if (read.withRows()) {
          rows.put(cursor.key(), cursor.value());
        }
      }
    }
    return new Scanned(new FeedRequests.Run(new KeyRange(read.from(), null), digest, rows), bytes);
  }

  @Override
  public void close() {
    pins.close();
  }
}
