package io.anabranch.net.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLSession;

/**
 * The calling end of a TLS connection, for one thread at a time. It decrypts straight into the
 * reader's buffer, and runs so little Java for each record that it is as quick cold as warm.
 */
final class BlockingSocket implements AutoCloseable {
  /** No TLS record is larger, with or without its framing. */
  private static final int RECORD_BYTES = 20 << 10;

  private static final int RECEIVED_BYTES = 256 << 10;
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration LOOK = Duration.ofMillis(20);

  private final SocketChannel channel;
  private final Selector selector;
  private final SSLEngine engine;
  private final ByteBuf memory;

  /** What has come from the socket, and has not been decrypted. */
  private final ByteBuffer received;

  /** The rest of a record that was decrypted for a shorter read. */
  private final ByteBuffer decrypted;

  private final ByteBuffer unsent;
  private Runnable requireWanted = () -> {};
  private boolean encrypted = true;

  BlockingSocket(Engines engines) throws IOException {
    selector = Selector.open();
    try {
      channel = SocketChannel.open();
    } catch (IOException e) {
      selector.close();
      throw e;
    }
    engine = engines.forCaller();
    memory = ByteBufAllocator.DEFAULT.directBuffer(RECEIVED_BYTES + 2 * RECORD_BYTES);
    received = memory.nioBuffer(0, RECEIVED_BYTES).flip();
    decrypted = memory.nioBuffer(RECEIVED_BYTES, RECORD_BYTES).flip();
    unsent = memory.nioBuffer(RECEIVED_BYTES + RECORD_BYTES, RECORD_BYTES);
  }

  /** Sets a check that ends any wait by throwing. So does a peer that is silent for seconds. */
  void whileWaiting(Runnable check) {
    requireWanted = check;
  }

  SSLSession connect(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    for (channel.connect(address); !channel.finishConnect(); ) {
      await(SelectionKey.OP_CONNECT);
    }
    engine.setEnabledProtocols(new String[] {Connections.PROTOCOL});
    engine.setSSLParameters(
        new DirectSocket(channel.getLocalAddress(), channel.getRemoteAddress())
            .nameIn(engine.getSSLParameters()));
    engine.beginHandshake();
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> encrypt(ByteBuffer.allocate(0));
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> decryptOneRecord();
        case NEED_TASK -> engine.getDelegatedTask().run();
        case FINISHED, NOT_HANDSHAKING -> {
          return engine.getSession();
        }
      }
    }
  }

  /** See {@link Connections#establish}. */
  void stopEncrypting() {
    encrypted = false;
  }

  void write(ByteBuffer bytes) throws IOException {
    while (encrypted && bytes.hasRemaining()) {
      encrypt(bytes);
    }
    send(bytes);
  }

  /** Fills the buffer. */
  void read(ByteBuffer into) throws IOException {
    while (into.hasRemaining()) {
      if (decrypted.hasRemaining()) {
        move(decrypted, into);
      } else if (encrypted && into.remaining() >= RECORD_BYTES) {
        decrypt(into);
      } else if (encrypted) {
        decryptOneRecord();
      } else if (received.hasRemaining()) {
        move(received, into);
      } else {
        receive(into);
      }
    }
  }

  private static void move(ByteBuffer from, ByteBuffer into) {
    int count = Math.min(from.remaining(), into.remaining());
    into.put(from.slice(from.position(), count));
    from.position(from.position() + count);
  }

  private void encrypt(ByteBuffer bytes) throws IOException {
    requireOpen(engine.wrap(bytes, unsent.clear()));
    send(unsent.flip());
  }

  private void decryptOneRecord() throws IOException {
    decrypt(decrypted.clear());
    decrypted.flip();
  }

  private void decrypt(ByteBuffer into) throws IOException {
    if (requireOpen(engine.unwrap(received, into)) == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
      receive(received.compact());
      received.flip();
    }
  }

  private static SSLEngineResult.Status requireOpen(SSLEngineResult result) throws IOException {
    return switch (result.getStatus()) {
      case OK, BUFFER_UNDERFLOW -> result.getStatus();
      case CLOSED -> throw new EOFException("the connection closed");
      case BUFFER_OVERFLOW -> throw new IOException("a TLS record is too large");
    };
  }

  private void send(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      if (channel.write(bytes) == 0) {
        await(SelectionKey.OP_WRITE);
      }
    }
  }

  private void receive(ByteBuffer into) throws IOException {
    for (int count = channel.read(into); count <= 0; count = channel.read(into)) {
      if (count < 0) {
        throw new EOFException("the connection closed");
      }
      await(SelectionKey.OP_READ);
    }
  }

  /** Counting looks keeps a process that was paused from blaming its peer. */
  private void await(int operation) throws IOException {
    channel.register(selector, operation);
    for (long looks = 1; selector.select(_ -> {}, LOOK.toMillis()) == 0; looks++) {
      requireWanted.run();
      if (looks == PATIENCE.dividedBy(LOOK)) {
        throw new SocketTimeoutException("silent for " + PATIENCE.toSeconds() + " s");
      }
    }
  }

  @Override
  public void close() {
    try (selector) {
      channel.close();
    } catch (IOException _) {
      // All that was read has been checked, and nothing that was written still matters.
    } finally {
      ReferenceCountUtil.release(engine);
      memory.release();
    }
  }
}
