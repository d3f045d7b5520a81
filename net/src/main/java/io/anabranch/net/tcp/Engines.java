package io.anabranch.net.tcp;

import io.anabranch.net.tls.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Makes the TLS of connections between nodes, which is BoringSSL's. The JDK's is several times
 * dearer until it has been compiled, and a first copy always finds it cold (journal/first-copy.md).
 * The handler that is given an engine frees it.
 */
public final class Engines implements AutoCloseable {
  private final SslContext calling;
  private final SslContext listening;
  private boolean closed;

  Engines(Credentials credentials) {
    // A peer is known by its certificate's identity, and not by the name of its host.
    calling =
        build(
            SslContextBuilder.forClient()
                .keyManager(credentials.keys())
                .endpointIdentificationAlgorithm(null),
            credentials);
    listening =
        build(
            SslContextBuilder.forServer(credentials.keys()).clientAuth(ClientAuth.REQUIRE),
            credentials);
  }

  /** Says where the library is unpacked for loading, since /tmp may not allow programs. */
  public static void unpackInto(Path folder) {
    System.setProperty("io.netty.native.workdir", folder.toString());
  }

  private static SslContext build(SslContextBuilder builder, Credentials credentials) {
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL_REFCNT)
          .trustManager(credentials.trust())
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  SSLEngine forCaller() {
    return calling.newEngine(ByteBufAllocator.DEFAULT);
  }

  /** Returns one that requires the caller's certificate. */
  SSLEngine forListener() {
    return listening.newEngine(ByteBufAllocator.DEFAULT);
  }

  /** Engines that are still in use keep what they need. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      ReferenceCountUtil.release(calling);
      ReferenceCountUtil.release(listening);
    }
  }
}
