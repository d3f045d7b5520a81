package io.anabranch.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.base.version.VersionRange;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.OpenToRetired;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TcpTransportTest {
  record Echo(Lane lane, Bytes bytes) implements Request<Bytes> {}

  record Count(int number) implements Message {}

  private static final NodeId SERVER = new NodeId("server");
  private static final NodeId CLIENT = new NodeId("client");
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Echo SMALL = new Echo(Lane.FOREGROUND, Bytes.utf8("x"));
  private final Scheduler scheduler = new SystemScheduler();
  private final Map<NodeId, AddressBook.Entry> addresses = new HashMap<>();
  private final List<TcpTransport> started = new ArrayList<>();
  private Topology topology = new Topology(List.of(), List.of(), List.of(SERVER));
  private String authority = "ours";
  private boolean encrypt;
  private VersionGate gate = VersionGate.unsaved(Release.VERSIONS);
  @TempDir Path folder;

  @AfterEach
  void close() {
    started.forEach(TcpTransport::close);
  }

  private TcpTransport start(NodeId id, NodeKind kind, int generation) throws IOException {
    Path own = folder.resolve("node" + started.size());
    Authority.open(folder.resolve(authority))
        .issue(new Identity(new Peer(id, kind), generation), List.of("127.0.0.1"), own);
    addresses.put(id, new AddressBook.Entry("127.0.0.1", FreePorts.next(), generation));
    var transport =
        new TcpTransport(
            Credentials.read(own),
            new AddressBook(addresses, _ -> {}),
            topology,
            scheduler,
            gate,
            encrypt);
    started.add(transport);
    transport.listen(new InetSocketAddress("127.0.0.1", addresses.get(id).port()));
    return transport;
  }

  private TcpTransport server(Transport.Handler<Echo, Bytes> handler) throws IOException {
    var server = start(SERVER, NodeKind.PRODUCTION_SHARD, 1);
    server.serve(0, Echo.class, Set.of(NodeKind.PRODUCTION_GATEWAY), handler);
    return server;
  }

  private TcpTransport echoServer() throws IOException {
    return server((_, echo) -> CompletableFuture.completedFuture(echo.bytes()));
  }

  private TcpTransport client() throws IOException {
    return start(CLIENT, NodeKind.PRODUCTION_GATEWAY, 1);
  }

  private Bytes call(Transport from) {
    return scheduler.await(from.call(SERVER, 0, SMALL, PATIENCE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesEverySizeOnEveryLane(boolean encrypted) throws IOException {
    encrypt = encrypted;
    echoServer();
    var client = client();
    var random = new SplittableRandom(1);
    var checks = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < 400; i++) {
      var bytes = new byte[i % 101 == 50 ? 9 << 20 : random.nextInt(40_000)];
      random.nextBytes(bytes);
      checks.add(
          client
              .call(SERVER, 0, new Echo(Lane.values()[i % 4], Bytes.wrap(bytes)), PATIENCE)
              .thenAccept(answer -> assertThat(Arrays.equals(answer.array(), bytes)).isTrue()));
    }
    checks.forEach(scheduler::await);
  }

  @Test
  void aForwarderOnLoopbackReadsNothing() throws IOException {
    echoServer();
    try (Wiretap forwarder = tapServer()) {
      var client = client();
      for (Lane lane : Lane.values()) {
        Bytes row = Bytes.utf8("a row of production");
        assertThat(scheduler.await(client.call(SERVER, 0, new Echo(lane, row), PATIENCE)))
            .isEqualTo(row);
      }
      assertThat(forwarder.connections).hasPositiveValue();
      assertThat(forwarder.overheard("a row of production")).isFalse();
    }
  }

  @Test
  void messagesKeepTheirOrder() throws IOException {
    var heard = new java.util.concurrent.ConcurrentLinkedQueue<Integer>();
    echoServer().receive(0, Count.class, NodeKind.ANY, (_, count) -> heard.add(count.number()));
    var client = client();
    IntStream.range(0, 20_000).forEach(i -> client.send(SERVER, 0, new Count(i)));
    scheduler.await(client.call(SERVER, 0, new Echo(Lane.CONTROL, Bytes.EMPTY), PATIENCE));
    assertThat(List.copyOf(heard)).isEqualTo(IntStream.range(0, 20_000).boxed().toList());
  }

  @Test
  void aMessageGoesBackOnItsReceiversConnectionAndIsCheckedLikeAnyOther() throws IOException {
    var server = echoServer();
    var client = client();
    var heard = new ConcurrentLinkedQueue<Integer>();
    client.receive(0, Count.class, NodeKind.ANY, (_, count) -> heard.add(count.number()));
    client.receive(1, Count.class, Set.of(NodeKind.CATALOG), (_, _) -> heard.add(-1));
    server.serve(
        1,
        Echo.class,
        NodeKind.ANY,
        (caller, echo) -> {
          server.sendBack(caller.id(), 1, new Count(0));
          server.sendBack(caller.id(), 0, new Count(7));
          return CompletableFuture.completedFuture(echo.bytes());
        });
    scheduler.await(client.call(SERVER, 1, new Echo(Lane.CONTROL, Bytes.EMPTY), PATIENCE));
    // On a connection of its own, it would still be waiting for a handshake.
    assertThat(heard).containsExactly(7);
  }

  @Test
  void aMessageGoesBackOnANewConnectionIfItsReceiverHasNone() throws IOException {
    var heard = new CompletableFuture<Count>();
    echoServer().receive(0, Count.class, NodeKind.ANY, (_, count) -> heard.complete(count));
    client().sendBack(SERVER, 0, new Count(7));
    assertThat(heard).succeedsWithin(PATIENCE).isEqualTo(new Count(7));
  }

  @Test
  void tellsUnknownOutcomesFromUnsentRequests() throws IOException {
    var arrived = new CompletableFuture<Done>();
    var server =
        server((_, _) -> {
          arrived.complete(Done.DONE);
          return new CompletableFuture<>();
        });
    var client = client();
    var inFlight = client.call(SERVER, 0, SMALL, PATIENCE);
    scheduler.await(arrived);
    assertThatThrownBy(() -> scheduler.await(client.call(SERVER, 0, SMALL, Duration.ofMillis(50))))
        .isInstanceOf(CallException.OutcomeUnknown.class);
    server.close();
    assertThatThrownBy(() -> scheduler.await(inFlight))
        .isInstanceOf(CallException.OutcomeUnknown.class);
    assertThatThrownBy(() -> call(client)).isInstanceOf(CallException.NotDelivered.class);
  }

  @Test
  void aNodeIsDownOnlyIfNothingListensAndItHasNoConnectionHere() throws IOException {
    var server = echoServer();
    var deaf = new NodeId("deaf");
    Path own = folder.resolve("deaf");
    Authority.open(folder.resolve(authority))
        .issue(
            new Identity(new Peer(deaf, NodeKind.PRODUCTION_GATEWAY), 1),
            List.of("127.0.0.1"),
            own);
    BooleanSupplier isDown =
        () ->
            catchThrowableOfType(
                    CallException.NotDelivered.class,
                    () -> scheduler.await(server.call(deaf, 0, SMALL, PATIENCE)))
                .nodeIsDown();
    assertThat(isDown.getAsBoolean()).as("a node with no known address").isFalse();

    // A socket that is bound and does not listen turns callers away, as a firewall may.
    try (var reserved = new Socket()) {
      reserved.bind(new InetSocketAddress("127.0.0.1", 0));
      addresses.put(deaf, new AddressBook.Entry("127.0.0.1", reserved.getLocalPort(), 1));
      try (var running =
          new TcpTransport(
              Credentials.read(own), new AddressBook(addresses, _ -> {}), topology, scheduler)) {
        call(running);
        assertThat(server.knownNodes()).contains(deaf);
        assertThat(isDown.getAsBoolean()).as("a node that still calls").isFalse();
        assertThat(server.isDown(deaf, SMALL.lane())).isFalse();
      }
      long deadline = System.nanoTime() + PATIENCE.toNanos();
      while (!server.isDown(deaf, Lane.REPLICATION) || !isDown.getAsBoolean()) {
        assertThat(System.nanoTime()).as("the time until it is found down").isLessThan(deadline);
        scheduler.sleep(Duration.ofMillis(5));
      }
    }
  }

  @Test
  void passesOnAHandlersOwnFailuresButNotThoseOfItsCalls() throws IOException {
    var outcome = new AtomicReference<CompletableFuture<Bytes>>();
    var server = server((_, _) -> outcome.get());
    var client = client();
    outcome.set(
        CompletableFuture.failedFuture(
            new SqlException(SqlState.UNIQUE_VIOLATION, "twice", "detail", null)));
    assertThatThrownBy(() -> call(client))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.detail()).isEqualTo("detail"));
    outcome.set(CompletableFuture.failedFuture(new CallException.NotLeader(CLIENT)));
    assertThatThrownBy(() -> call(client))
        .isInstanceOfSatisfying(
            CallException.NotLeader.class, e -> assertThat(e.hint()).isEqualTo(CLIENT));
    outcome.set(server.call(new NodeId("nobody"), 0, SMALL, PATIENCE));
    assertThatThrownBy(() -> call(client)).isInstanceOf(CallException.OutcomeUnknown.class);
  }

  @Test
  void aStuckBulkLaneDelaysNoOtherAndIsBoundedAndGivenUp() throws IOException {
    var thaw = new CompletableFuture<Done>();
    var frozen = new CompletableFuture<Done>();
    server((_, echo) -> {
      if (echo.lane() == Lane.BULK) {
        frozen.complete(Done.DONE);
        thaw.join();
      }
      return CompletableFuture.completedFuture(echo.bytes());
    });
    var client = client();
    var large = new Echo(Lane.BULK, Bytes.wrap(new byte[8 << 20]));
    try {
      var first = client.call(SERVER, 0, large, PATIENCE);
      scheduler.await(frozen);
      var flood =
          IntStream.range(0, 20).mapToObj(_ -> client.call(SERVER, 0, large, PATIENCE)).toList();
      // Which calls get in depends on when the socket takes one, but the queue holds only 64 MB.
      assertThat(
              flood.stream()
                  .filter(CompletableFuture::isCompletedExceptionally)
                  .map(CompletableFuture::exceptionNow)
                  .map(Futures::cause))
          .hasSizeGreaterThanOrEqualTo(8)
          .allSatisfy(refusal ->
              assertThat(refusal)
                  .isInstanceOf(CallException.NotDelivered.class)
                  .hasMessageContaining("too much is queued"));
      assertThat(call(client)).isEqualTo(SMALL.bytes());
      assertThatThrownBy(() -> scheduler.await(first))
          .isInstanceOf(CallException.OutcomeUnknown.class)
          .hasMessageContaining("silent");
    } finally {
      thaw.complete(Done.DONE);
    }
    assertThat(scheduler.await(client.call(SERVER, 0, new Echo(Lane.BULK, Bytes.EMPTY), PATIENCE)))
        .isEqualTo(Bytes.EMPTY);
  }

  @Test
  void aKeptConnectionIsMadeAgainWithNothingToSend() throws IOException {
    var first = echoServer();
    AddressBook.Entry address = addresses.get(SERVER);
    client().keepConnected(SERVER, Lane.FOREGROUND);
    awaitGreeting(first);
    first.close();

    var second =
        new TcpTransport(
            Credentials.read(folder.resolve("node0")),
            new AddressBook(Map.of(SERVER, address), _ -> {}),
            topology,
            scheduler);
    started.set(0, second);
    assertThat(second.knownNodes()).doesNotContain(CLIENT);
    second.listen(new InetSocketAddress(address.host(), address.port()));
    awaitGreeting(second);
  }

  @Test
  void unhurriedMessagesKeepTheirPlaceAndNeedNoOtherToLeave() throws IOException {
    var received = new ConcurrentLinkedQueue<Integer>();
    echoServer().receive(0, Count.class, NodeKind.ANY, (_, count) -> received.add(count.number()));
    var client = client();
    List<Integer> numbers = IntStream.range(0, 2000).boxed().toList();
    for (int number : numbers) {
      if (number % 7 == 0) {
        client.send(SERVER, 0, new Count(number));
      } else {
        client.sendUnhurried(SERVER, 0, new Count(number));
      }
    }
    until(() -> received.size() == numbers.size());
    assertThat(received).containsExactlyElementsOf(numbers);
  }

  @Test
  void anIdleConnectionCarriesNothingAndStaysOpen() throws IOException {
    echoServer();
    try (Wiretap tap = tapServer()) {
      var client = client();
      call(client);
      long before = tap.bytes.get();
      scheduler.sleep(Duration.ofMillis(5500));
      assertThat(tap.bytes).hasValue(before);
      call(client);
      assertThat(tap.connections).hasValue(1);
    }
  }

  @Test
  void aSlowCallLastsAsLongAsItsServerShowsLife() throws IOException {
    server((_, _) -> new CompletableFuture<>());
    try (Wiretap tap = tapServer()) {
      var slow = client().call(SERVER, 0, SMALL, PATIENCE);
      scheduler.sleep(Duration.ofMillis(5500));
      assertThat(slow).isNotDone();
      tap.cut();
      assertThatThrownBy(() -> scheduler.await(slow))
          .isInstanceOf(CallException.OutcomeUnknown.class)
          .hasMessageContaining("silent");
    }
  }

  @Test
  void aDeadConnectionIsReplacedOnceItsNodeCalls() throws IOException {
    var server = echoServer();
    try (Wiretap tap = tapServer()) {
      var client = client();
      client.keepConnected(SERVER, Lane.FOREGROUND);
      call(client);
      tap.forgetConnections();
      server.keepConnected(CLIENT, Lane.CONTROL);
      until(() -> tap.connections.get() == 2);
      assertThat(call(client)).isEqualTo(SMALL.bytes());
    }
  }

  /** Has the nodes that start from now on reach the server by way of a tap. */
  private Wiretap tapServer() throws IOException {
    var tap = new Wiretap(addresses.get(SERVER).port());
    addresses.put(SERVER, new AddressBook.Entry("127.0.0.1", tap.port(), 1));
    return tap;
  }

  private void awaitGreeting(TcpTransport server) {
    until(() -> server.knownNodes().contains(CLIENT));
  }

  private void until(BooleanSupplier condition) {
    long start = scheduler.nanos();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(scheduler.nanos() - start)).isLessThan(PATIENCE);
      scheduler.sleep(Duration.ofMillis(10));
    }
  }

  @Test
  void refusesAnotherKindOfNode() throws IOException {
    echoServer();
    var branch = start(CLIENT, NodeKind.BRANCH_GATEWAY, 1);
    assertThatThrownBy(() -> call(branch)).isInstanceOf(CallException.Refused.class);
  }

  @Test
  void refusesAnotherCluster() throws IOException {
    echoServer();
    authority = "theirs";
    var stranger = client();
    assertThatThrownBy(() -> call(stranger))
        .isInstanceOf(CallException.NotDelivered.class)
        .hasMessageContaining("SSL");
  }

  @Test
  void buildsWorkTogetherUntilALaterVersionIsBound() throws IOException {
    VersionGate servers = VersionGate.unsaved(new VersionRange(5, 6));
    gate = servers;
    echoServer();
    gate = VersionGate.unsaved(new VersionRange(5, 5));
    assertThat(call(client())).isEqualTo(SMALL.bytes());

    servers.raise(new VersionGate.Level(6, 5));
    var earlier = client();
    assertThatThrownBy(() -> call(earlier))
        .hasMessageContaining("only protocol version 6, and this node version 5");

    gate = VersionGate.unsaved(new VersionRange(5, 6));
    call(client());
    assertThat(gate.level()).as("of an empty disk").isEqualTo(new VersionGate.Level(6, 5));
  }

  @Test
  void refusesAnotherTopology() throws IOException {
    echoServer();
    topology = new Topology(List.of(), List.of(), List.of(CLIENT));
    var client = client();
    assertThatThrownBy(() -> call(client)).hasMessageContaining("places the shards differently");
  }

  @Test
  void refusesTheWrongNodeAtAnAddress() throws IOException {
    var other = new NodeId("other");
    start(other, NodeKind.BRANCH_SHARD, 1);
    addresses.put(SERVER, addresses.get(other));
    var client = client();
    assertThatThrownBy(() -> call(client)).hasMessageContaining("other answers at its address");
  }

  @Test
  void aReplacementShutsOutTheOldMachine() throws IOException {
    var server = echoServer();
    var old = client();
    assertThat(call(old)).isEqualTo(SMALL.bytes());
    var replacement = start(CLIENT, NodeKind.PRODUCTION_GATEWAY, 2);
    replacement.serve(
        0,
        Echo.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(Bytes.utf8("new")));
    assertThat(call(replacement)).isEqualTo(SMALL.bytes());
    assertThatThrownBy(() -> call(old)).isInstanceOf(CallException.class);
    assertThat(scheduler.await(server.call(CLIENT, 0, SMALL, PATIENCE)))
        .isEqualTo(Bytes.utf8("new"));
  }

  @Test
  void aGatewayThatRestartsAtAnotherPortIsCalledThere() throws IOException {
    var server = echoServer();
    var old = client();
    assertThat(call(old)).isEqualTo(SMALL.bytes());
    var moved = client();
    old.close();
    moved.serve(
        0,
        Echo.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(Bytes.utf8("moved")));
    assertThat(call(moved)).isEqualTo(SMALL.bytes());
    assertThat(scheduler.await(server.call(CLIENT, 0, SMALL, PATIENCE)))
        .isEqualTo(Bytes.utf8("moved"));
  }

  record LastWish() implements Request<Bytes>, OpenToRetired {}

  @Test
  void aRetiredNodeGetsOnlyItsLastRequestsThroughUntilItIsBack() throws IOException {
    var server = echoServer();
    server.serve(
        0, LastWish.class, NodeKind.ANY, (_, _) -> CompletableFuture.completedFuture(Bytes.EMPTY));
    var client = client();
    call(client);

    server.confine(Map.of(CLIENT, 1));
    assertThatThrownBy(() -> call(client)).hasMessageContaining("taken out of the cluster");
    assertThat(scheduler.await(client.call(SERVER, 0, new LastWish(), PATIENCE)))
        .isEqualTo(Bytes.EMPTY);

    server.confine(Map.of());
    assertThat(call(client)).isEqualTo(SMALL.bytes());
    server.confine(Map.of(CLIENT, 1));
    assertThat(call(start(CLIENT, NodeKind.PRODUCTION_GATEWAY, 2))).isEqualTo(SMALL.bytes());
  }

  @Test
  void aReplicaThatForgotAReplacementLearnsItFromItsPeerButNotFromAStranger() throws IOException {
    var moved = new NodeId("moved");
    var peer = new NodeId("peer");
    topology = new Topology(List.of(List.of(SERVER, moved, peer)), List.of(), List.of());
    echoServer();
    var returned = start(moved, NodeKind.PRODUCTION_GATEWAY, 1);
    addresses.put(moved, new AddressBook.Entry("127.0.0.1", 1, 2));
    call(client());
    assertThat(call(returned)).isEqualTo(SMALL.bytes());
    call(start(peer, NodeKind.PRODUCTION_GATEWAY, 1));
    assertThatThrownBy(() -> call(returned)).isInstanceOf(CallException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"CATALOG", "PRODUCTION_SHARD", "BRANCH_SHARD"})
  void aNodeKnowsOnceItIsRefusedAsReplacedUnlessByABranchNode(NodeKind refuser) throws IOException {
    addresses.put(CLIENT, new AddressBook.Entry("127.0.0.1", 1, 2));
    start(SERVER, refuser, 1);
    var old = client();
    assertThat(old.isReplaced()).isFalse();
    assertThatThrownBy(() -> call(old)).isInstanceOf(CallException.class);
    assertThat(old.isReplaced()).isEqualTo(refuser != NodeKind.BRANCH_SHARD);
  }

  @Test
  void aReplicaLearnsOfAReplacementAmongNodesThatItsFileLacks() throws IOException {
    var moved = new NodeId("moved");
    var server = start(SERVER, NodeKind.PRODUCTION_SHARD, 1);
    var later = new AddressBook.Entry("127.0.0.1", 1, 2);
    var added = start(new NodeId("added"), NodeKind.PRODUCTION_SHARD, 1);
    added.admit(new Peer(moved, NodeKind.PRODUCTION_SHARD), later);
    assertThatThrownBy(() -> call(added)).hasMessageContaining("does not serve");
    assertThat(server.addressOf(moved)).contains(later);
  }

  @Test
  void aMachineThatKnowsOfItsReplacementAnswersNobody() throws IOException {
    var old = echoServer();
    var unaware = client();
    assertThat(call(unaware)).isEqualTo(SMALL.bytes());
    var catalog = start(new NodeId("catalog"), NodeKind.CATALOG, 1);
    catalog.admit(new Peer(SERVER, old.kind()), new AddressBook.Entry("127.0.0.1", 1, 2));
    old.admit(new Peer(catalog.self(), catalog.kind()), addresses.get(catalog.self()));
    old.keepConnected(catalog.self(), Lane.CONTROL);
    until(old::isReplaced);
    assertThatThrownBy(() -> call(unaware)).hasMessageContaining("has taken its place");
  }

  @Test
  void anAuthorityWithoutItsCertificateKeepsItsKey() throws IOException {
    Authority.open(folder);
    String key = Files.readString(folder.resolve(Authority.KEY_FILE));
    Files.delete(folder.resolve(Credentials.AUTHORITY_FILE));
    assertThatThrownBy(() -> Authority.open(folder)).hasMessageContaining("is missing");
    assertThat(folder.resolve(Authority.KEY_FILE)).hasContent(key);
  }
}
