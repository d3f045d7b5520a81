package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.base.DirectFile;
import io.anabranch.base.Wire;
import io.anabranch.net.Envelope;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A connection for one thread, which blocks. The peer sees an ordinary caller on the bulk lane, but
 * answers never reach the heap.
 */
public final class Line implements AutoCloseable {
  /** An answer, whose body holds until the next. It starts at a page, as a disk needs. */
  public record Answer(long id, ByteBuffer body) {}

  /** Opens lines to one node. */
  public interface Opener {
    /**
     * Connects, or takes a spare line. The check runs during each wait, and ends it by throwing.
     */
    Line open(Runnable requireWanted) throws IOException;
  }

  /** A handshake takes both ends as long as 20 MB, and far longer while their code is cold. */
  private static final Executor AFTER_LINGERING =
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  /** One time for which a line was left open. */
  private record Spare(Line line, long sinceNanos) {}

  private static final Queue<Spare> SPARES = new ConcurrentLinkedQueue<>();

  private final Endpoint endpoint;
  private final Identity listener;
  private final BlockingSocket socket;
  private final ByteBuf body = ByteBufAllocator.DEFAULT.directBuffer();
  private int unanswered;

  private Line(Endpoint endpoint, Identity listener, BlockingSocket socket) {
    this.endpoint = endpoint;
    this.listener = listener;
    this.socket = socket;
  }

  static Line open(Endpoint endpoint, NodeId to, Runnable requireWanted) throws IOException {
    for (Spare spare : SPARES.toArray(Spare[]::new)) {
      Line line = spare.line();
      if (line.endpoint.equals(endpoint)
          && line.listener.peer().id().equals(to)
          && SPARES.remove(spare)) {
        line.socket.whileWaiting(requireWanted);
        return line;
      }
    }
    AddressBook.Entry address =
        endpoint
            .addresses()
            .find(to)
            .orElseThrow(() -> new IOException("it is not in the cluster file"));
    var socket = new BlockingSocket(endpoint.engines());
    try {
      socket.whileWaiting(requireWanted);
      Identity found =
          Identity.of((X509Certificate) socket.connect(address.resolve()).getPeerCertificates()[0]);
      if (!found.peer().id().equals(to)) {
        throw new IOException(found.peer().id() + " answers at its address");
      }
      greet(socket, endpoint.hello(Lane.BULK));
      return new Line(endpoint, found, socket);
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  private static void greet(BlockingSocket socket, Bytes hello) throws IOException {
    Frame.of(Frame.Kind.HELLO, Hello.GREETING, hello).writeTo(socket);
    Frame.Head head = Frame.Head.readFrom(socket);
    var body = new byte[head.bodyLength()];
    socket.read(ByteBuffer.wrap(body));
    if (head.kind() != Frame.Kind.WELCOME) {
      throw new IOException("refused: " + new String(body, StandardCharsets.UTF_8));
    }
    if (!Wire.decode(Inbound.Welcome.class, Bytes.wrap(body)).encrypt()) {
      socket.stopEncrypting();
    }
  }

  public void ask(long id, int group, Request<Bytes> request) throws IOException {
    unanswered++;
    Frame.of(Frame.Kind.REQUEST, id, Envelope.of(group, request)).writeTo(socket);
  }

  /** Waits for the next answer, of whichever request. A request that failed fails the line. */
  public Answer receive() throws IOException {
    while (true) {
      Frame.Head head = Frame.Head.readFrom(socket);
      int room = head.bodyLength() + 2 * DirectFile.PAGE_BYTES;
      ByteBuffer into =
          body.ensureWritable(room)
              .nioBuffer(0, room)
              .alignedSlice(DirectFile.PAGE_BYTES)
              .limit(head.bodyLength());
      socket.read(into);
      if (endpoint.addresses().isReplaced(listener)) {
        throw new IOException("another machine has taken its place");
      } else if (head.kind() == Frame.Kind.ANSWER) {
        unanswered--;
        return new Answer(head.id(), into.flip());
      } else if (head.kind() != Frame.Kind.PING && head.kind() != Frame.Kind.MESSAGE) {
        throw new IOException("it sent a " + head.kind());
      }
    }
  }

  /** Leaves the connection open for a while, for the next caller, unless it owes an answer. */
  @Override
  public void close() {
    if (unanswered > 0) {
      end();
      return;
    }
    var spare = new Spare(this, System.nanoTime());
    SPARES.add(spare);
    AFTER_LINGERING.execute(() -> {
      if (SPARES.remove(spare)) {
        end();
      }
    });
  }

  private void end() {
    socket.close();
    body.release();
  }
}
