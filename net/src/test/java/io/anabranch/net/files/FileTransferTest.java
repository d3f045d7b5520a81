package io.anabranch.net.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Commits;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.budget.Unused;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.memory.MemoryNetwork;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTransferTest {
  private static final NodeId SOURCE = new NodeId("source");
  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final AtomicInteger piecesLeft = new AtomicInteger(Integer.MAX_VALUE);
  private final AtomicInteger readErrors = new AtomicInteger();
  private final FileTransfer receiver = transfer(new NodeId("receiver"), NodeKind.BRANCH_SHARD);
  @TempDir Path original;
  @TempDir Path parent;

  private FileTransfer transfer(NodeId id, NodeKind kind) {
    return new FileTransfer(network.join(id, kind), scheduler, FileTransfer.Purpose.SEED, 0);
  }

  @BeforeEach
  void serve() throws IOException {
    write("empty", 0, 1);
    write("small", 10, 2);
    write("large", 40 * Chunks.BYTES + 7, 3);
    transfer(SOURCE, NodeKind.PRODUCTION_SHARD)
        .serve(
            Set.of(NodeKind.BRANCH_SHARD),
            _ -> Optional.of(original).filter(_ -> piecesLeft.getAndDecrement() > 0),
            readErrors::incrementAndGet);
  }

  @AfterEach
  void close() {
    network.close();
  }

  private void write(String name, int length, int seed) throws IOException {
    var bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    Files.write(original.resolve(name), bytes);
  }

  private void fetch(String id, NodeId... sources) {
    scheduler.await(
        receiver.fetch(
            List.of(sources),
            FileManifest.of(id, original),
            parent.resolve("copy"),
            () -> Priority.AWAITED,
            _ -> {}));
  }

  private void fetchPart() {
    piecesLeft.set(30);
    assertThatThrownBy(() -> fetch("a", SOURCE))
        .isInstanceOf(FileTransfer.SourceGoneException.class);
    assertThat(parent.resolve("copy")).doesNotExist();
    piecesLeft.set(Integer.MAX_VALUE);
  }

  private void assertCopied() {
    for (String name : List.of("empty", "small", "large")) {
      assertThat(parent.resolve("copy").resolve(name))
          .hasSameBinaryContentAs(original.resolve(name));
    }
    assertThat(FileTransfer.partial(parent.resolve("copy"))).doesNotExist();
  }

  @Test
  void movesOnFromADeadSource() {
    fetch("a", new NodeId("dead"), SOURCE);
    assertCopied();
  }

  @Test
  void aBusyLenderHoldsItsPiecesBack() {
    // Beside writes, a machine of one processor starts by granting at most half of it, or 128 MiB a
    // second.
    Budget spent = Budget.start(scheduler, 1, () -> Unused.ALL_IDLE);
    spent.wrote(new Commits(1, 1, 1, true, true));
    while (spent.processorsGranted() == 1) {
      scheduler.sleep(Budget.STEP);
    }
    var busy =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) ->
                    method.getName().equals("budget")
                        ? spent
                        : method.invoke(scheduler, arguments));
    var lender = new NodeId("lender");
    new FileTransfer(
            network.join(lender, NodeKind.PRODUCTION_SHARD), busy, FileTransfer.Purpose.SEED, 0)
        .serve(
            Set.of(NodeKind.BRANCH_SHARD), _ -> Optional.of(original), readErrors::incrementAndGet);
    long start = scheduler.nanos();
    spent.spend(Priority.AWAITED, Cost.LEND, 780 << 20);
    fetch("a", lender);
    // 20 MiB of its own, behind 780 of other work.
    assertThat(Duration.ofNanos(scheduler.nanos() - start)).isGreaterThan(Duration.ofMillis(1400));
    assertCopied();
  }

  @Test
  void resumesAndRepairsWhatACrashDamaged() throws IOException {
    fetchPart();
    Path draft = parent.resolve("copy.partial/pieces/large");
    byte[] held = Files.readAllBytes(draft);
    held[Chunks.BYTES + 1] ^= 1;
    Files.write(draft, held);
    fetch("a", SOURCE);
    assertCopied();
  }

  /** After a failed sync, the page cache has bytes that no later sync writes. */
  @Test
  void aDraftThatReadsRightIsStillWrittenAgain() throws IOException {
    fetchPart();
    Path draft = parent.resolve("copy.partial/pieces/large");
    Files.write(draft, Files.readAllBytes(original.resolve("large")));
    FileTime longAgo = FileTime.fromMillis(0);
    Files.setLastModifiedTime(draft, longAgo);

    fetch("a", SOURCE);

    assertCopied();
    assertThat(Files.getLastModifiedTime(parent.resolve("copy/large"))).isGreaterThan(longAgo);
  }

  @Test
  void aFolderThatWasWholeAlreadyCountsAsHeld() {
    fetch("a", SOURCE);
    var manifest = FileManifest.of("a", original);
    var held = new AtomicLong();
    scheduler.await(
        receiver.fetch(
            List.of(SOURCE), manifest, parent.resolve("copy"), () -> Priority.AWAITED, held::set));
    assertThat(held).hasValue(manifest.totalBytes());
  }

  @Test
  void aFetchWaitsUntilTheCancelledOneHasLeftItsFolder() {
    var manifest = FileManifest.of("a", original);
    Path copy = parent.resolve("copy");
    var busy = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    var first =
        receiver.fetch(
            List.of(SOURCE),
            manifest,
            copy,
            () -> Priority.AWAITED,
            _ -> {
              busy.complete(null);
              released.join();
            });
    busy.join();
    first.cancel(false);

    var overlapped = new AtomicBoolean();
    var second =
        receiver.fetch(
            List.of(SOURCE),
            manifest,
            copy,
            () -> Priority.AWAITED,
            _ -> overlapped.compareAndSet(false, !released.isDone()));
    scheduler.sleep(Duration.ofMillis(200));
    released.complete(null);
    scheduler.await(second);
    assertThat(overlapped).isFalse();
    assertCopied();
  }

  @Test
  void keepsNothingOfAnotherManifest() throws IOException {
    fetchPart();
    write("small", 10, 4);
    fetch("b", SOURCE);
    assertCopied();
  }

  @Test
  void refusesOtherKindsOfNode() {
    var copy =
        transfer(new NodeId("gateway"), NodeKind.BRANCH_GATEWAY)
            .fetch(
                List.of(SOURCE),
                FileManifest.of("a", original),
                parent.resolve("copy"),
                () -> Priority.AWAITED,
                _ -> {});
    assertThatThrownBy(() -> scheduler.await(copy)).isInstanceOf(CallException.Refused.class);
  }

  @Test
  void namesCannotLeaveTheFolder() {
    assertThatThrownBy(() -> new Chunks.Read("a", "../key", 0, 1, null, true))
        .hasMessageContaining("not a file name");
  }

  @Test
  void aLenderHearsOfAFileThatItCannotRead() throws IOException {
    // A folder opens like a file, and then gives no bytes.
    Files.createFile(Files.createDirectory(original.resolve("unreadable")).resolve("content"));
    assertThatThrownBy(() -> fetch("a", SOURCE)).isInstanceOf(CallException.class);
    assertThat(readErrors).hasPositiveValue();
  }
}
