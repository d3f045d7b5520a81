package io.anabranch.net.tcp;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;

/** How {@link ClientSocket}s are encrypted. It lasts as long as the process. */
public final class ClientTls {
  private final SslContext context;

  public ClientTls(KeyManagerFactory keys) {
    try {
      context = SslContextBuilder.forServer(keys).sslProvider(SslProvider.OPENSSL_REFCNT).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns one that leaves its first write in the clear, and signs on another thread. */
  SslHandler newHandler() {
    var handler =
        new SslHandler(
            context.newEngine(ByteBufAllocator.DEFAULT),
            /* startTls= */ true,
            ForkJoinPool.commonPool());
    // The whole login has a limit.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
