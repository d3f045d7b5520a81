package io.anabranch.net.tcp;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/**
 * Listens for clients on a node's network threads. One thread can then take a client's request all
 * the way to another node, and its answer back.
 */
public final class ClientPorts {
  /** One port that is listened on. */
  public static final class Port implements AutoCloseable {
    private final Channel channel;
    private final int number;

    private Port(Channel channel) {
      this.channel = channel;
      number = ((InetSocketAddress) channel.localAddress()).getPort();
    }

    public int number() {
      return number;
    }

    /** Clients wait until then. */
    public void startAccepting() {
      channel.config().setAutoRead(true);
    }

    public boolean isOpen() {
      return channel.isOpen();
    }

    @Override
    public void close() {
      channel.close().awaitUninterruptibly();
    }
  }

  private final EventLoopGroup threads;

  ClientPorts(EventLoopGroup threads) {
    this.threads = threads;
  }

  /** Returns ports on a thread of their own, for a process that has no {@link TcpTransport}. */
  public static ClientPorts apart() {
    return new ClientPorts(TcpTransport.threads("clients", 1));
  }

  /** The consumer is called on a network thread, and must close the socket in the end. */
  public Port bind(InetSocketAddress address, int backlog, Consumer<ClientSocket> accepted)
      throws IOException {
    var bound =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, backlog)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1024, 1024, ClientSocket.BYTES_AHEAD))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.accept(new ClientSocket(channel));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    return new Port(bound.channel());
  }
}
