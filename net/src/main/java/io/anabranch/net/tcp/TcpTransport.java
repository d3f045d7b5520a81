package io.anabranch.net.tcp;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Call;
import io.anabranch.net.Done;
import io.anabranch.net.Envelope;
import io.anabranch.net.Lane;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.Packets;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.ServingTransport;
import io.anabranch.net.Topology;
import io.anabranch.net.Witness;
import io.anabranch.net.tls.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transport between real nodes: one connection for each peer and lane, opened with mutual TLS.
 * Bulk connections have threads of their own, so a large frame never holds up a small one.
 */
public final class TcpTransport extends ServingTransport implements AutoCloseable {
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  private final Endpoint endpoint;
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Supplier<Packets> packets =
      Suppliers.memoizeWithExpiration(
          () -> KernelCounts.read(Path.of("/proc/net/netstat")), Duration.ofMillis(200));

  public TcpTransport(
      Credentials credentials, AddressBook addresses, Topology topology, Scheduler scheduler) {
    this(credentials, addresses, topology, scheduler, VersionGate.unsaved(Release.VERSIONS));
  }

  public TcpTransport(
      Credentials credentials,
      AddressBook addresses,
      Topology topology,
      Scheduler scheduler,
      VersionGate gate) {
    this(credentials, addresses, topology, scheduler, gate, false);
  }

  TcpTransport(
      Credentials credentials,
      AddressBook addresses,
      Topology topology,
      Scheduler scheduler,
      VersionGate gate,
      boolean encryptLoopback) {
    super(credentials.identity().peer());
    int cores = Runtime.getRuntime().availableProcessors();
    long layout =
        Hashing.farmHashFingerprint64()
            .hashBytes(Wire.encode(Topology.Shape.class, topology.shape()).array())
            .asLong();
    endpoint =
        new Endpoint(
            credentials,
            new Engines(credentials),
            addresses,
            layout,
            gate,
            encryptLoopback,
            services,
            threads("net", Math.clamp(cores / 4, 1, 4)),
            threads("net-bulk", Math.clamp(cores / 4, 1, 2)),
            task ->
                scheduler.offload(() -> {
                  task.run();
                  return Done.DONE;
                }),
            new Callers(),
            Sets.newConcurrentHashSet(fellowsOf(self(), topology)),
            new AtomicBoolean(),
            this::checkConnections);
  }

  private static Set<NodeId> fellowsOf(NodeId self, Topology topology) {
    return Stream.of(topology.production(), topology.branch(), List.of(topology.catalog()))
        .map(groups -> groups.stream().flatMap(List::stream).toList())
        .filter(cluster -> cluster.contains(self))
        .flatMap(List::stream)
        .filter(node -> !node.equals(self))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Lets in a shard node that this one's cluster file may lack. */
  public void admit(Peer node, AddressBook.Entry address) {
    endpoint.addresses().admit(node.id(), address);
    endpoint.noteFellow(node);
  }

  @Override
  public void admitAnew(Peer node, AddressBook.Entry address) {
    endpoint.addresses().admitAnew(node.id(), address);
    endpoint.noteFellow(node);
  }

  /**
   * Serves these nodes, through these generations, only what is {@link
   * io.anabranch.net.OpenToRetired}.
   */
  public void confine(Map<NodeId, Integer> retired) {
    endpoint.addresses().confine(retired);
  }

  /** Returns whether this node is one of those. */
  public boolean isConfined() {
    return endpoint.addresses().isConfined(endpoint.credentials().identity());
  }

  @Override
  public Map<NodeId, Integer> generations() {
    return endpoint.addresses().generations();
  }

  @Override
  public Packets packets() {
    return packets.get();
  }

  /** Returns whether this node has been refused, because another machine has its place. */
  public boolean isReplaced() {
    return endpoint.replaced().get();
  }

  public void listen(InetSocketAddress address) throws IOException {
    var bound =
        new ServerBootstrap()
            .group(endpoint.promptThreads())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Connections.open(
                        channel,
                        endpoint.serverEngine(),
                        endpoint.slowWork(),
                        new Inbound(endpoint));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    listeners.add(bound.channel());
  }

  /**
   * Connects ahead of need, now and after each loss. That also tells the node where this one is.
   */
  public void keepConnected(NodeId to, Lane lane) {
    link(to, lane).keepConnected();
  }

  public ClientPorts clientPorts() {
    return new ClientPorts(endpoint.promptThreads());
  }

  @Override
  public Optional<Line.Opener> linesTo(NodeId to) {
    return Optional.of(requireWanted -> Line.open(endpoint, to, requireWanted));
  }

  @Override
  public Set<Peer> callers() {
    return endpoint.callers().all();
  }

  @Override
  public boolean isDown(NodeId node, Lane lane) {
    return !endpoint.callers().has(node) && link(node, lane).isTurnedAway();
  }

  @Override
  public Set<NodeId> knownNodes() {
    return endpoint.addresses().nodes();
  }

  @Override
  public Optional<AddressBook.Entry> addressOf(NodeId node) {
    return endpoint.addresses().find(node);
  }

  @Override
  public <R> CompletableFuture<R> call(
      NodeId to, int group, Request<R> request, Duration timeout, @Nullable Witness witness) {
    return Call.start(
        group,
        request,
        witness,
        (envelope, call) -> carry(to, request.lane(), envelope, call, timeout));
  }

  /** Sends a request that is already encoded. */
  public void carry(NodeId to, Lane lane, Envelope request, Call<?> call, Duration timeout) {
    link(to, lane).submit(request, call, timeout);
  }

  @Override
  public void send(NodeId to, int group, Message message) {
    link(to, message.lane()).submit(Envelope.of(group, message), null, Duration.ZERO);
  }

  @Override
  public void sendUnhurried(NodeId to, int group, Message message) {
    link(to, message.lane()).submitUnhurried(Envelope.of(group, message));
  }

  @Override
  public void sendBack(NodeId to, int group, Message message) {
    Channel theirs = endpoint.callers().newest(to, message.lane());
    if (theirs != null && theirs.isWritable()) {
      theirs.writeAndFlush(
          Frame.of(Frame.Kind.MESSAGE, 0, Envelope.of(group, message)), theirs.voidPromise());
    } else {
      send(to, group, message);
    }
  }

  @Override
  public void close() {
    // A connection that was accepted later could be given to a thread that has ended.
    listeners.stream()
        .filter(Channel::isOpen)
        .forEach(listener -> listener.close().awaitUninterruptibly());
    Stream.of(endpoint.promptThreads(), endpoint.bulkThreads())
        .map(threads -> threads.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly());
    endpoint.engines().close();
  }

  /** A node that connects may have restarted without closing its connections. */
  private void checkConnections(NodeId node) {
    endpoint.callers().ping(node);
    for (Lane lane : Lane.values()) {
      Link link = links.get(new Route(node, lane));
      if (link != null) {
        link.check();
      }
    }
  }

  private Link link(NodeId to, Lane lane) {
    return links.computeIfAbsent(
        new Route(to, lane), route -> new Link(endpoint, route.peer(), route.lane()));
  }

  static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), Host.around(NioIoHandler.newFactory()));
  }
}
