package io.anabranch.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Topology;
import io.anabranch.net.files.FetchListener;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large files come on lines of their own. */
class StreamedFilesTest {
  private static final NodeId FIRST = new NodeId("first");
  private static final NodeId SECOND = new NodeId("second");
  private static final int MIB = 1 << 20;
  private final Scheduler scheduler = new SystemScheduler();
  private final Map<NodeId, AddressBook.Entry> addresses = new HashMap<>();
  private final Map<NodeId, TcpTransport> started = new HashMap<>();
  private final Set<String> streamed = ConcurrentHashMap.newKeySet();
  private final AtomicLong mostHeld = new AtomicLong();
  private boolean encrypt = true;
  private volatile LongConsumer onProgress = _ -> {};
  @TempDir Path folder;
  @TempDir Path original;

  @AfterEach
  void close() {
    started.values().forEach(TcpTransport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void largeFilesAreStreamedAndSmallOnesAskedFor(boolean encrypted) throws IOException {
    encrypt = encrypted;
    write("a", 5 * MIB + 7);
    write("b", 31 * MIB / 4);
    write("c", 4 * MIB);
    write("small", 100);
    lend(FIRST, () -> true);
    fetch(NodeKind.BRANCH_SHARD, FIRST);
    assertThat(streamed).containsOnly("a", "b", "c");
  }

  @Test
  void aLenderThatDiesInTheMiddleOfAFileCostsOnlyTime() throws IOException {
    write("a", 20 * MIB + 7);
    lend(FIRST, () -> true);
    lend(SECOND, () -> true);
    once(8 * MIB, started.get(FIRST)::close);
    fetch(NodeKind.BRANCH_SHARD, FIRST, SECOND);
    assertThat(streamed).isEmpty();
  }

  @Test
  void aLeaseThatEndsInTheMiddleOfAFileFailsTheCopy() throws IOException {
    write("a", 20 * MIB);
    var pieces = new AtomicInteger(20);
    lend(FIRST, () -> pieces.getAndDecrement() > 0);
    assertThatThrownBy(() -> fetch(NodeKind.BRANCH_SHARD, FIRST))
        .isInstanceOf(FileTransfer.SourceGoneException.class);
    assertThat(folder.resolve("copy")).doesNotExist();
  }

  @Test
  void aCopyThatIsCancelledLeavesASilentLenderWithoutAskingAgain() throws IOException {
    write("a", 20 * MIB);
    var asked = new CompletableFuture<Void>();
    var released = new CompletableFuture<Boolean>();
    lend(
        FIRST,
        () -> {
          asked.complete(null);
          return released.join();
        });
    FileTransfer receiver = receiver(NodeKind.BRANCH_SHARD);
    Path copy = folder.resolve("copy");
    CompletableFuture<Void> fetch =
        receiver.fetch(
            List.of(FIRST), FileManifest.of("id", original), copy, () -> Priority.AWAITED, _ -> {});
    asked.join();
    fetch.cancel(false);
    assertThat(scheduler.await(receiver.wholeFiles(copy))).isEmptyDirectory();

    released.complete(true);
    fetch(receiver, "copy", FIRST);
  }

  @Test
  void aLineHasOnlyItsNodesRights() throws IOException {
    write("a", 5 * MIB);
    lend(FIRST, () -> true);
    assertThatThrownBy(() -> fetch(NodeKind.BRANCH_GATEWAY, FIRST))
        .isInstanceOf(CallException.Refused.class);
  }

  @Test
  void nothingIsTakenFromAnotherNodeAtTheLendersAddress() throws IOException {
    write("a", 5 * MIB);
    lend(SECOND, () -> true);
    addresses.put(FIRST, addresses.get(SECOND));
    assertThatThrownBy(() -> fetch(NodeKind.BRANCH_SHARD, FIRST))
        .isInstanceOf(CallException.NotDelivered.class);
    assertThat(mostHeld).hasValue(0);
  }

  private void once(long bytes, Runnable fault) {
    var done = new AtomicBoolean();
    onProgress =
        held -> {
          if (held >= bytes && !done.getAndSet(true)) {
            fault.run();
          }
        };
  }

  private void write(String name, int length) throws IOException {
    var bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    Files.write(original.resolve(name), bytes);
  }

  private void lend(NodeId id, BooleanSupplier held) throws IOException {
    new FileTransfer(start(id, NodeKind.PRODUCTION_SHARD), scheduler, FileTransfer.Purpose.SEED, 0)
        .serve(
            Set.of(NodeKind.BRANCH_SHARD),
            _ -> Optional.of(original).filter(_ -> held.getAsBoolean()),
            () -> {});
  }

  private FileTransfer receiver(NodeKind as) throws IOException {
    return new FileTransfer(
        start(new NodeId("receiver"), as), scheduler, FileTransfer.Purpose.SEED, 0);
  }

  /** Fetches the folder, and checks the copy. */
  private void fetch(NodeKind as, NodeId... lenders) throws IOException {
    fetch(receiver(as), "copy", lenders);
  }

  private void fetch(FileTransfer receiver, String name, NodeId... lenders) throws IOException {
    var manifest = FileManifest.of("id", original);
    var listener =
        new FetchListener() {
          @Override
          public void holds(long bytes) {
            mostHeld.accumulateAndGet(bytes, Math::max);
            onProgress.accept(bytes);
          }

          @Override
          public void streamed(Path file) {
            streamed.add(file.getFileName().toString());
          }
        };
    Path copy = folder.resolve(name);
    scheduler.await(
        receiver.fetch(List.of(lenders), manifest, copy, () -> Priority.AWAITED, listener));
    for (FileManifest.Entry file : manifest.files()) {
      assertThat(Files.mismatch(copy.resolve(file.name()), original.resolve(file.name())))
          .isEqualTo(-1);
    }
    assertThat(mostHeld).hasValue(manifest.totalBytes());
  }

  private TcpTransport start(NodeId id, NodeKind kind) throws IOException {
    Path own = folder.resolve(id.name());
    Authority.open(folder.resolve("authority"))
        .issue(new Identity(new Peer(id, kind), 1), List.of("127.0.0.1"), own);
    addresses.put(id, new AddressBook.Entry("127.0.0.1", FreePorts.next(), 1));
    var transport =
        new TcpTransport(
            Credentials.read(own),
            new AddressBook(addresses, _ -> {}),
            new Topology(List.of(), List.of(), List.of(FIRST)),
            scheduler,
            VersionGate.unsaved(Release.VERSIONS),
            encrypt);
    started.put(id, transport);
    transport.listen(new InetSocketAddress("127.0.0.1", addresses.get(id).port()));
    return transport;
  }
}
