package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.net.Envelope;
import io.anabranch.net.Request;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A connection for one thread, which blocks. The peer sees an ordinary caller on the bulk lane, but
 * answers go straight into the caller's array.
 */
public final class Line implements AutoCloseable {
  /** An answer that fills the start of the caller's array. */
  public record Answer(long id, int length) {}

  private static final int BUFFER_BYTES = 128 << 10;

  /** A handshake takes both ends as long as 20 MB, and far longer while their code is cold. */
  private static final Executor AFTER_LINGERING =
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  /** One time for which a line was left open. */
  private record Spare(Line line, long sinceNanos) {}

  private static final Queue<Spare> SPARES = new ConcurrentLinkedQueue<>();

  private final Dial dial;
  private final Socket socket;
  private final DataInputStream in;
  private final OutputStream out;
  private int unanswered;

  private Line(Dial dial, Socket socket, Socket layer) throws IOException {
    this.dial = dial;
    this.socket = socket;
    in = new DataInputStream(layer.getInputStream());
    out = layer.getOutputStream();
  }

  /**
   * Connects, or takes a spare line. This, and each later read, fails if the peer is silent for so
   * long.
   */
  public static Line open(Dial dial, Duration patience) throws IOException {
    for (Spare spare : SPARES.toArray(Spare[]::new)) {
      if (spare.line().dial.equals(dial) && SPARES.remove(spare)) {
        return spare.line();
      }
    }
    var socket = new BufferedSocket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) patience.toMillis());
      socket.connect(dial.address().resolve(), (int) patience.toMillis());
      var secure = new Line(dial, socket, authenticate(socket, dial));
      return secure.greet(dial.hello()).encrypt() ? secure : new Line(dial, socket, socket);
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  private static SSLSocket authenticate(Socket socket, Dial dial) throws IOException {
    var tls =
        (SSLSocket)
            Credentials.read(Path.of(dial.credentials()))
                .tls()
                .getSocketFactory()
                .createSocket(socket, dial.address().host(), dial.address().port(), false);
    tls.setEnabledProtocols(new String[] {Connections.PROTOCOL});
    tls.setSSLParameters(
        new DirectSocket(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress())
            .nameIn(tls.getSSLParameters()));
    tls.startHandshake();
    Identity found = Identity.of((X509Certificate) tls.getSession().getPeerCertificates()[0]);
    if (!found.peer().id().equals(dial.to()) || found.generation() < dial.address().generation()) {
      throw new IOException("another machine answers at the address of " + dial.to());
    }
    return tls;
  }

  private Inbound.Welcome greet(Bytes hello) throws IOException {
    Frame.of(Frame.Kind.HELLO, Hello.GREETING, hello).writeTo(out);
    Frame.Head head = Frame.Head.readFrom(in);
    byte[] body = in.readNBytes(head.bodyLength());
    if (head.kind() != Frame.Kind.WELCOME) {
      throw new IOException("refused: " + new String(body, StandardCharsets.UTF_8));
    }
    return Wire.decode(Inbound.Welcome.class, Bytes.wrap(body));
  }

  public void ask(long id, int group, Request<Bytes> request) throws IOException {
    unanswered++;
    Frame.of(Frame.Kind.REQUEST, id, Envelope.of(group, request)).writeTo(out);
  }

  /** Waits for the next answer, of whichever request. A request that failed fails the line. */
  public Answer receive(byte[] into) throws IOException {
    Frame.Head head = Frame.Head.readFrom(in);
    while (head.kind() == Frame.Kind.PING || head.kind() == Frame.Kind.MESSAGE) {
      in.skipNBytes(head.bodyLength());
      head = Frame.Head.readFrom(in);
    }
    if (head.kind() != Frame.Kind.ANSWER || head.bodyLength() > into.length) {
      throw new IOException("it sent a %s of %d bytes".formatted(head.kind(), head.bodyLength()));
    }
    in.readFully(into, 0, head.bodyLength());
    unanswered--;
    return new Answer(head.id(), head.bodyLength());
  }

  /** Leaves the connection open for a while, for the next caller, unless it owes an answer. */
  @Override
  public void close() throws IOException {
    if (unanswered > 0) {
      socket.close();
      return;
    }
    var spare = new Spare(this, System.nanoTime());
    SPARES.add(spare);
    AFTER_LINGERING.execute(() -> {
      try {
        if (SPARES.remove(spare)) {
          socket.close();
        }
      } catch (IOException _) {
        // Nothing was in flight.
      }
    });
  }

  /** TLS would otherwise make two system calls for every 16 KB. */
  private static final class BufferedSocket extends Socket {
    private @Nullable InputStream buffered;

    @Override
    public InputStream getInputStream() throws IOException {
      if (buffered == null) {
        buffered = new BufferedInputStream(super.getInputStream(), BUFFER_BYTES);
      }
      return buffered;
    }
  }
}
