package io.anabranch.shard.exec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.state.CountingRole;
import io.anabranch.shard.term.LocalShard;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The test plays the clock, and the threads that read the slices. */
class CursorsTest implements Loop {
  private static final TransactionId ID = new TransactionId(new TransactionId.Slot(1, 0), 1);

  private static final long FIRST_NUMBER = 7;

  private long nanos = FIRST_NUMBER;
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final Deque<CompletableFuture<Scan.Slice>> slices = new ArrayDeque<>();
  private final LocalShard shard =
      fake(
          LocalShard.class,
          Map.of(
              "shard",
              () -> 0,
              "loop",
              () -> this,
              "isCold",
              () -> false,
              "role",
              CountingRole::new,
              "transport",
              () -> fake(Transport.class, Map.of("self", () -> new NodeId("here"))),
              "scheduler",
              () ->
                  fake(
                      Scheduler.class,
                      Map.of(
                          "offload",
                          this::newSlice,
                          "offloadRead",
                          this::newSlice,
                          "nanos",
                          () -> nanos))));
  private Cursors cursors = new Cursors(shard);

  @Test
  void aReaderHearsOfASlowSliceAndStillGetsEachRowOnce() {
    CompletableFuture<Reply> first = open();
    passTwoSeconds();
    assertThat(rowsOf(first)).isEmpty();
    CompletableFuture<Reply> second = fetch(1);
    passTwoSeconds();
    assertThat(rowsOf(second)).isEmpty();

    slices.remove().complete(new Scan.Slice(rows("late"), true));
    assertThat(rowsOf(fetch(1))).as("a repeated request").isEmpty();
    assertThat(rowsOf(fetch(2))).isEqualTo(rows("late"));
    assertThat(slices).isEmpty();
    CompletableFuture<Reply> next = fetch(3);
    slices.remove().complete(new Scan.Slice(rows("prompt"), true));
    assertThat(rowsOf(next)).isEqualTo(rows("prompt"));
  }

  @Test
  void aReaderDoesNotGoOnWithTheScanOfALateCopyOfItsQuery() {
    CompletableFuture<Reply> first = open();
    slices.remove().complete(new Scan.Slice(rows("first"), true));
    assertThat(rowsOf(first)).isEqualTo(rows("first"));
    cursors = new Cursors(shard);
    nanos++;
    CompletableFuture<Reply> late = open();
    slices.removeLast().complete(new Scan.Slice(rows("late"), true));
    assertThat(rowsOf(late)).isEqualTo(rows("late"));

    assertThat(fetch(1).getNow(late.join())).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void neitherAWriteNorAShortQueryWaitsForLongQueries() {
    var queue = new ScanQueue(shard);
    var nothingYet = new Scan.Slice(List.of(), true);
    var found = new Scan.Slice(rows("found"), true);
    for (int i = 0; i < 64; i++) {
      scan(queue, false).next();
      slices.removeLast().complete(nothingYet);
    }
    assertThat(slices).hasSizeBetween(1, 16);
    slices.clear();

    CompletableFuture<Scan.Slice> query = scan(queue, false).next();
    CompletableFuture<Scan.Slice> write = scan(queue, true).next();
    slices.removeLast().complete(nothingYet);
    slices.removeLast().complete(found);
    assertThat(write).isCompletedWithValue(found);
    slices.removeLast().complete(found);
    assertThat(query).isCompletedWithValue(found);
  }

  @SuppressWarnings("NullAway") // The scan itself never runs.
  private static BackgroundScan scan(ScanQueue queue, boolean locks) {
    return new BackgroundScan(queue, DatabaseId.PRODUCTION, locks, null, null);
  }

  private CompletableFuture<Reply> open() {
    return cursors
        .open(
            new Step(ID, 0, 1, 0),
            () -> scan(new ScanQueue(shard), false),
            reply -> new Queried(reply, 0),
            false)
        .thenApply(Queried::reply);
  }

  private CompletableFuture<Reply> fetch(int page) {
    return cursors.fetch(new Fetch(ID, 1, page, FIRST_NUMBER));
  }

  private static List<Tuple> rows(String text) {
    return List.of(new Tuple(Bytes.utf8(text)));
  }

  private static List<Tuple> rowsOf(CompletableFuture<Reply> reply) {
    assertThat(reply).isDone();
    var page = (Reply.Page) reply.join();
    assertThat(page.more()).isTrue();
    return page.rows();
  }

  private void passTwoSeconds() {
    for (int tick = 0; tick < 20; tick++) {
      timers.remove().run();
    }
  }

  private Object newSlice() {
    slices.add(new CompletableFuture<>());
    return slices.getLast();
  }

  private static <T> T fake(Class<T> type, Map<String, Supplier<Object>> methods) {
    return Reflection.newProxy(
        type, (_, method, _) -> Objects.requireNonNull(methods.get(method.getName())).get());
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public void close() {}
}
