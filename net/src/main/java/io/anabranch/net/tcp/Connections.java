package io.anabranch.net.tcp;

import io.anabranch.net.tls.Identity;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;

/** What both ends of a connection have in common. Each one opens with mutual TLS. */
final class Connections {
  static final String PROTOCOL = "TLSv1.3";
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);

  /** How often a caller pings an idle connection, which firewalls may forget after 4 minutes. */
  static final Duration KEEP_ALIVE = Duration.ofMinutes(3);

  private Connections() {}

  static void open(
      Channel channel, SSLEngine engine, Executor cryptography, ChannelHandler handler) {
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    var tls = new SslHandler(engine, cryptography);
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1 << 20, 4 << 20));
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 2048, 256 << 10));
    channel
        .pipeline()
        .addLast(
            tls,
            new FlushConsolidationHandler(64, true),
            new Frame.Decoder(),
            new Frame.Encoder(),
            handler);
    var deadline =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (channel.pipeline().get(IdleStateHandler.class) == null) {
                    channel.close();
                  }
                },
                HANDSHAKE_TIMEOUT.toMillis(),
                TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> deadline.cancel(false));
  }

  static Identity identify(Channel channel) throws SSLPeerUnverifiedException {
    return Identity.of(
        (X509Certificate)
            channel
                .pipeline()
                .get(SslHandler.class)
                .engine()
                .getSession()
                .getPeerCertificates()[0]);
  }

  /**
   * Ends the handshake. The listener speaks last in it, so no encrypted byte is in flight.
   *
   * @param encrypt false when the bytes never leave the machine, where TLS has done its job
   * @param idle how long the handler may read nothing before it is told
   * @param watch sees the connection's bytes, so also the parts of a long frame
   */
  static void establish(Channel channel, boolean encrypt, Duration idle, ChannelHandler watch) {
    if (!encrypt) {
      channel.pipeline().remove(SslHandler.class);
    }
    channel
        .pipeline()
        .addFirst(new IdleStateHandler(idle.toSeconds(), 0, 0, TimeUnit.SECONDS), watch);
  }

  /** The listening end answers a ping, and the calling end does not. */
  static void ping(Channel channel) {
    channel.writeAndFlush(Frame.PING);
  }

  /** Returns whether the listener's caller holds the other end of this very socket. */
  static boolean isDirect(Channel channel) {
    return new DirectSocket(channel.remoteAddress(), channel.localAddress())
        .isNamedIn(channel.pipeline().get(SslHandler.class).engine().getSession());
  }
}
