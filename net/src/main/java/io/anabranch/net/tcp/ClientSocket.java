package io.anabranch.net.tcp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection, as blocking streams for one thread. A network thread does the reading,
 * writing and encryption. It reads a little ahead, and one write may be on its way.
 */
public final class ClientSocket implements AutoCloseable {
  static final int BYTES_AHEAD = 32 << 10;

  /** What keeping one read's bytes costs beside them. */
  private static final int BYTES_PER_PIECE = 100;

  private final Channel channel;
  private final InetSocketAddress client;
  private final Queue<ByteBuffer> pieces = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bytesAhead = new AtomicInteger();
  private final InputStream input = new Input();
  private final OutputStream output = new Output();
  private volatile CompletableFuture<Void> news = new CompletableFuture<>();
  private volatile boolean ended;
  private volatile boolean deaf;
  private Duration patience = Duration.ZERO;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  ClientSocket(Channel channel) {
    this.channel = channel;
    client = (InetSocketAddress) channel.remoteAddress();
    channel.pipeline().addLast(new Arrivals());
  }

  public InetSocketAddress client() {
    return client;
  }

  public InputStream input() {
    return input;
  }

  /** A write fails only if the one before it has. */
  public OutputStream output() {
    return output;
  }

  /** Makes later reads time out, or with zero wait for ever. */
  public void limitWaits(Duration limit) {
    patience = limit;
  }

  /** Returns whether the client has closed or reset the connection. Any thread. */
  public boolean hasEnded() {
    return ended;
  }

  /** Makes the present read, and all later ones, find the end. Any thread. */
  public void stopReading() {
    deaf = true;
    news.complete(null);
  }

  /**
   * Sends a last byte in the clear, and waits for the client's handshake. It fails if any bytes are
   * unread, since anyone on the way may have put them there.
   */
  public SSLSession encrypt(ClientTls tls, int lastByte) throws IOException {
    await(lastWrite);
    var session = new AtomicReference<SSLSession>();
    await(
        onNetwork(done -> {
          if (ended || !pieces.isEmpty()) {
            done.completeExceptionally(new IOException("the client did not wait for an answer"));
            return;
          }
          SslHandler handler = tls.newHandler();
          channel.pipeline().addFirst(handler);
          channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) lastByte}));
          handler
              .handshakeFuture()
              .addListener(handshake -> {
                session.set(handler.engine().getSession());
                end(done, handshake.cause());
              });
        }));
    return Objects.requireNonNull(session.get());
  }

  /** Drops the connection, which ends a wait for a client that does not read. Any thread. */
  public void abort() {
    channel.close();
  }

  /** Waits until all that was written has left, and closes. */
  @Override
  public void close() throws IOException {
    try {
      await(lastWrite);
    } finally {
      abort();
    }
  }

  private CompletableFuture<Void> onNetwork(Consumer<CompletableFuture<Void>> task) {
    var done = new CompletableFuture<Void>();
    try {
      channel.eventLoop().execute(() -> task.accept(done));
    } catch (RejectedExecutionException stopping) {
      done.completeExceptionally(stopping);
    }
    return done;
  }

  private static void end(CompletableFuture<Void> done, @Nullable Throwable failure) {
    if (failure == null) {
      done.complete(null);
    } else {
      done.completeExceptionally(failure);
    }
  }

  private static void await(CompletableFuture<Void> done) throws IOException {
    try {
      done.join();
    } catch (CompletionException e) {
      throw new IOException("the connection is lost", e.getCause());
    }
  }

  private void regulate() {
    channel.config().setAutoRead(bytesAhead.get() < BYTES_AHEAD);
  }

  private final class Arrivals extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      if (bytes.isReadable()) {
        bytesAhead.addAndGet(bytes.readableBytes() + BYTES_PER_PIECE);
        pieces.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
        regulate();
        news.complete(null);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
        channelInactive(context);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      ended = true;
      news.complete(null);
      SslHandler tls = context.pipeline().get(SslHandler.class);
      if (tls != null && !tls.handshakeFuture().isDone()) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }

  private final class Input extends InputStream {
    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int from, int length) throws IOException {
      while (length > 0 && pieces.isEmpty() && !ended && !deaf) {
        awaitNews();
      }
      int count = 0;
      for (ByteBuffer piece; !deaf && count < length && (piece = pieces.peek()) != null; ) {
        int taken = Math.min(length - count, piece.remaining());
        piece.get(target, from + count, taken);
        count += taken;
        if (!piece.hasRemaining()) {
          release(pieces.remove().capacity() + BYTES_PER_PIECE);
        }
      }
      return count == 0 && length > 0 ? -1 : count;
    }

    private void release(int bytes) {
      int before = bytesAhead.getAndAdd(-bytes);
      if (before >= BYTES_AHEAD && before - bytes < BYTES_AHEAD) {
        var _ = onNetwork(_ -> regulate());
      }
    }

    private void awaitNews() throws IOException {
      var next = new CompletableFuture<Void>();
      news = next;
      if (!pieces.isEmpty() || ended || deaf) {
        return;
      }
      if (patience.isZero()) {
        next.join();
        return;
      }
      try {
        Uninterruptibles.getUninterruptibly(next, patience);
      } catch (TimeoutException | ExecutionException e) {
        throw new SocketTimeoutException("the client is silent");
      }
    }
  }

  private final class Output extends OutputStream {
    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      await(lastWrite);
      ByteBuf copy = Unpooled.wrappedBuffer(Arrays.copyOfRange(bytes, from, from + length));
      lastWrite =
          onNetwork(
              done -> channel.writeAndFlush(copy).addListener(write -> end(done, write.cause())));
    }
  }
}
