package io.anabranch.net.tcp;

import com.google.common.collect.Maps;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.version.VersionRange;
import io.anabranch.net.CallException;
import io.anabranch.net.Lane;
import io.anabranch.net.Peer;
import io.anabranch.net.Reply;
import io.anabranch.net.tls.Identity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The listening end of one connection: it admits the caller, then hands on what that sends. */
final class Inbound extends FrameHandler {
  /** The listener decides on encryption, so that both ends agree even through a tunnel. */
  record Welcome(boolean encrypt, VersionRange versions) {}

  private static final Duration LONGEST_IDLE = Connections.KEEP_ALIVE.multipliedBy(3);
  static final String REPLACED = "this node has been replaced";

  private final Endpoint endpoint;
  private @Nullable Identity caller;

  Inbound(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame)
      throws SSLPeerUnverifiedException {
    if (endpoint.replaced().get()) {
      // A caller with an empty disk and an old cluster file knows no better.
      refuse(context, "another machine has taken its place");
    } else if (caller == null) {
      admit(context, frame);
    } else if (endpoint.addresses().isReplaced(caller)) {
      close(context, REPLACED);
    } else if (frame.kind() == Frame.Kind.PING) {
      Connections.ping(context.channel());
    } else if (endpoint.addresses().isConfined(caller)
        && endpoint.services().isForMembers(frame.envelope())) {
      if (frame.kind() == Frame.Kind.REQUEST) {
        var refusal =
            new CallException.NotDelivered(
                caller.peer().id() + " has been taken out of the cluster");
        context.writeAndFlush(Frame.of(frame.id(), Reply.of(refusal)));
      }
    } else if (frame.kind() == Frame.Kind.MESSAGE) {
      endpoint.services().deliver(caller.peer(), frame.envelope());
    } else if (frame.kind() == Frame.Kind.REQUEST) {
      long id = frame.id();
      endpoint
          .services()
          .answer(
              caller.peer(), frame.envelope(), reply -> context.writeAndFlush(Frame.of(id, reply)));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (caller != null) {
      endpoint.callers().remove(caller.peer().id(), context.channel());
    }
  }

  /** A caller that does not read its answers gets no more work done. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  /** While reading is off, the caller's silence means nothing: writes fail if it is dead. */
  @Override
  void idle(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      close(context, "its caller is gone");
    }
  }

  private void admit(ChannelHandlerContext context, Frame frame) throws SSLPeerUnverifiedException {
    Channel channel = context.channel();
    Identity identity = Connections.identify(channel);
    if (frame.kind() != Frame.Kind.HELLO || frame.id() != Hello.GREETING) {
      refuse(context, "it speaks only protocol " + endpoint.gate().spoken());
      return;
    }
    Hello hello = Wire.decode(Hello.class, frame.body());
    if (!hello.versions().overlaps(endpoint.gate().spoken())) {
      refuse(
          context,
          "it speaks only protocol "
              + endpoint.gate().spoken()
              + ", and this node "
              + hello.versions()
              + ". Give both the same release. A cluster that has skipped a release, or an 'upgrade finish', must stop every node for that");
    } else if (hello.layout() != endpoint.layout()) {
      refuse(context, "its cluster file places the shards differently");
    } else if (endpoint.addresses().isRetired(identity)) {
      refuse(
          context,
          "this node was taken out of the cluster file; 'anabranch config replace' certifies it anew");
    } else if (endpoint.addresses().isReplaced(identity)) {
      refuse(context, REPLACED);
    } else {
      endpoint.bindLike(identity, hello.versions());
      caller = identity;
      endpoint.addresses().learnFrom(identity, hello.host(), hello.port());
      learnReplacements(identity.peer(), hello);
      endpoint.onCaller().accept(identity.peer().id());
      if (hello.lane() == Lane.BULK) {
        channel
            .eventLoop()
            .execute(() ->
                channel
                    .deregister()
                    .addListener(_ ->
                        endpoint
                            .threads(Lane.BULK)
                            .register(channel)
                            .addListener(_ -> welcome(channel, identity, hello.lane()))));
      } else {
        welcome(channel, identity, hello.lane());
      }
    }
  }

  /**
   * A replica with an old or empty disk must not count a replaced machine as the peer that it waits
   * for. It learns better here, before any message of the other peers. Only a node of its own
   * cluster is believed, and only about that cluster, whose added nodes this one may not know yet.
   */
  private void learnReplacements(Peer sender, Hello hello) {
    endpoint.noteFellow(sender);
    if (endpoint.fellows().contains(sender.id())) {
      Maps.filterKeys(
              hello.replacements(),
              node ->
                  endpoint.fellows().contains(node) || endpoint.addresses().find(node).isEmpty())
          .forEach(endpoint.addresses()::learn);
    }
  }

  private void welcome(Channel channel, Identity identity, Lane lane) {
    boolean encrypt = endpoint.encryptLoopback() || !Connections.isDirect(channel);
    channel
        .writeAndFlush(
            Frame.of(
                Frame.Kind.WELCOME,
                0,
                Wire.encode(Welcome.class, new Welcome(encrypt, endpoint.gate().spoken()))))
        .addListener(written -> {
          if (written.isSuccess() && channel.isActive()) {
            Connections.establish(channel, encrypt, LONGEST_IDLE, new Receipts());
            endpoint.callers().add(identity.peer(), lane, channel);
          }
        });
  }

  private static void refuse(ChannelHandlerContext context, String reason) {
    context
        .writeAndFlush(Frame.of(Frame.Kind.REFUSAL, 0, Bytes.utf8(reason)))
        .addListener(_ -> context.close());
  }
}
