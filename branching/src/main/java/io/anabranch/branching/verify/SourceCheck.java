package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.support.Digests;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.store.TreeReader;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Compares rows held here with production's own. Rows cross the network only where digests differ.
 */
record SourceCheck(
    ProductionLink production, FeedRequests.Pinned pinned, Scanner scanner, Findings findings) {
  /** Compares the mirror's rows with production's at the pinned position. */
  void mirror(Table table, TreeReader mirror) {
    eachRun(
        table,
        mirror,
        (range, differing) ->
            differing.ifPresent(rows ->
                scanner.compare(
                    table, new MapCursor(rows, range), mirror.scan(range, false), findings)));
  }

  /** Compares a held branch's rows with production's, taken back to the branch's position. */
  void held(Table table, TreeReader mirror, Rewind rewind, TreeReader held) {
    eachRun(
        table,
        mirror,
        (range, differing) -> {
          RowCursor rows =
              differing.isPresent()
                  ? new MapCursor(differing.get(), range)
                  : mirror.scan(range, false);
          scanner.compare(
              table, rewind.over(table.id(), range, rows), held.scan(range, false), findings);
        });
  }

  /** Visits each run of production's keys, with its rows if the mirror's are not the same. */
  private void eachRun(
      Table table,
      TreeReader mirror,
      BiConsumer<KeyRange, Optional<NavigableMap<Bytes, Bytes>>> visitor) {
    CompletableFuture<FeedRequests.Run> next = digestFrom(table, Bytes.EMPTY);
    while (next != null) {
      FeedRequests.Run run = scanner.scheduler().await(next);
      Bytes from = run.range().from();
      Bytes to = run.range().to();
      next = to == null ? null : digestFrom(table, to);
      AtomicLong digest = new AtomicLong();
      findings.checked(
          scanner.each(mirror.scan(run.range(), false), row -> digest.addAndGet(Digests.of(row))));
      visitor.accept(
          run.range(),
          digest.get() == run.digest()
              ? Optional.empty()
              : Optional.of(
                  production
                      .ask(new FeedRequests.ReadPinned(pinned.id(), table.id(), from, true))
                      .rows()));
    }
  }

  /** Production reads its next run while this replica reads the last. */
  private CompletableFuture<FeedRequests.Run> digestFrom(Table table, Bytes from) {
    var read = new FeedRequests.ReadPinned(pinned.id(), table.id(), from, false);
    return scanner.scheduler().spawn("verify-ahead", () -> production.ask(read));
  }
}
