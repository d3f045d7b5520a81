package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.version.VersionGate;
import io.anabranch.base.version.VersionRange;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Peer;
import io.anabranch.net.Services;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;

/**
 * What the connections of one node share.
 *
 * @param slowWork runs name look-ups and handshake cryptography, which would stall other
 *     connections
 * @param fellows the other nodes that hold replicas in this one's cluster, if it holds any
 * @param replaced set once another node has refused this node for a later one
 * @param onCaller hears of each node that opens a connection to this one
 */
record Endpoint(
    Credentials credentials,
    Engines engines,
    AddressBook addresses,
    long layout,
    VersionGate gate,
    boolean encryptLoopback,
    Services services,
    EventLoopGroup promptThreads,
    EventLoopGroup bulkThreads,
    Executor slowWork,
    Callers callers,
    Set<NodeId> fellows,
    AtomicBoolean replaced,
    Consumer<NodeId> onCaller) {
  EventLoopGroup threads(Lane lane) {
    return lane == Lane.BULK ? bulkThreads : promptThreads;
  }

  boolean believes(Identity other) {
    return credentials.identity().peer().kind().believes(other.peer().kind());
  }

  /** An old or empty disk must be closed to earlier builds before it takes newer data. */
  void bindLike(Identity other, VersionRange theirs) {
    if (believes(other)) {
      gate.raise(new VersionGate.Level(theirs.oldest(), gate.level().used()));
    }
  }

  /** Counts a shard node of this one's own cluster among its fellows. */
  void noteFellow(Peer node) {
    Peer self = credentials.identity().peer();
    if (node.kind().holdsShards() && node.kind() == self.kind() && !node.equals(self)) {
      fellows.add(node.id());
    }
  }

  AddressBook.Entry address() {
    return addresses.find(credentials.identity().peer().id()).orElseThrow();
  }

  /** Returns this node's first words on a connection. */
  Bytes hello(Lane lane) {
    return Wire.encode(
        Hello.class,
        new Hello(
            layout,
            lane,
            address().host(),
            address().port(),
            addresses.replacementsAmong(fellows),
            gate.spoken()));
  }

  SSLEngine clientEngine(Channel channel) {
    SSLEngine engine = engines.forCaller();
    engine.setSSLParameters(
        new DirectSocket(channel.localAddress(), channel.remoteAddress())
            .nameIn(engine.getSSLParameters()));
    return engine;
  }

  SSLEngine serverEngine() {
    return engines.forListener();
  }
}
