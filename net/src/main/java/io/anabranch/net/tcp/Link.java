package io.anabranch.net.tcp;

import io.anabranch.base.Wire;
import io.anabranch.net.Call;
import io.anabranch.net.CallException;
import io.anabranch.net.Envelope;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.tls.Identity;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one node on one lane: a bounded queue, and a connection that is made on demand. Its
 * state belongs to one network thread.
 */
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long MOST_QUEUED_BYTES = 64 << 20;
  private static final int BYTES_PER_ITEM = 256;
  private static final int KEPT_RETRY_MILLIS = 500;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final long RECONNECT_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  private record Queued(Envelope envelope, @Nullable Call<?> call, long deadlineNanos) {}

  private record Sent(Call<?> call, long deadlineNanos) {}

  private final Endpoint endpoint;
  private final NodeId to;
  private final Lane lane;
  private final EventLoop thread;
  private final UnhurriedTasks unhurried;
  private final Alarm alarm;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final LinkedHashMap<Long, Queued> queued = new LinkedHashMap<>();
  private final Map<Long, Sent> sent = new HashMap<>();
  private long lastId;
  private @Nullable Channel channel;
  private boolean connecting;
  private boolean kept;
  private boolean reconnectScheduled;
  private long nextConnectNanos = System.nanoTime();
  private String lastFailure = "";

  /** Whether the last try to connect found nothing listening. */
  private volatile boolean turnedAway;

  Link(Endpoint endpoint, NodeId to, Lane lane) {
    this.endpoint = endpoint;
    this.to = to;
    this.lane = lane;
    thread = endpoint.threads(lane).next();
    unhurried = new UnhurriedTasks(thread);
    alarm = new Alarm(thread, this::expire);
  }

  /** Queues a request, or a message if there is no call. */
  void submit(Envelope envelope, @Nullable Call<?> call, Duration timeout) {
    unhurried.release();
    submit(envelope, call, timeout, thread);
  }

  /** Queues a message that leaves with the next that is in a hurry, or else a moment later. */
  void submitUnhurried(Envelope envelope) {
    submit(envelope, null, Duration.ZERO, unhurried);
  }

  private void submit(Envelope envelope, @Nullable Call<?> call, Duration timeout, Executor way) {
    if (queuedBytes.getAndAdd(weight(envelope)) > MOST_QUEUED_BYTES) {
      drop(new Queued(envelope, call, 0), "too much is queued for it");
      return;
    }
    try {
      way.execute(() -> enqueue(envelope, call, timeout));
    } catch (RejectedExecutionException e) {
      drop(new Queued(envelope, call, 0), "this node is stopping");
    }
  }

  void keepConnected() {
    thread.execute(() -> {
      kept = true;
      reconnect();
    });
  }

  /** Makes sure that a connection which seems open still is, by a ping that must be answered. */
  void check() {
    thread.execute(() -> {
      if (channel != null) {
        Connections.ping(channel);
      }
    });
  }

  /** Returns whether the last try to connect found nothing listening, and begins another. */
  boolean isTurnedAway() {
    boolean last = turnedAway;
    try {
      thread.execute(this::connectIfClosed);
    } catch (RejectedExecutionException _) {
      // This node is stopping.
    }
    return last;
  }

  private void reconnect() {
    reconnectScheduled = false;
    connectIfClosed();
  }

  private void connectIfClosed() {
    if (channel == null && !connecting) {
      connect();
    }
  }

  private void enqueue(Envelope envelope, @Nullable Call<?> call, Duration timeout) {
    long id = ++lastId;
    long deadline = call == null ? 0 : alarm.ringWithin(timeout);
    queued.put(id, new Queued(envelope, call, deadline));
    if (channel != null) {
      write(channel);
    } else if (!connecting) {
      connect();
    }
  }

  private void write(Channel open) {
    while (!queued.isEmpty() && open.isWritable()) {
      var next = queued.pollFirstEntry();
      Queued item = next.getValue();
      queuedBytes.addAndGet(-weight(item.envelope));
      if (item.call != null) {
        sent.put(next.getKey(), new Sent(item.call, item.deadlineNanos));
      }
      open.write(
          Frame.of(
              item.call == null ? Frame.Kind.MESSAGE : Frame.Kind.REQUEST,
              next.getKey(),
              item.envelope),
          open.voidPromise());
    }
    open.flush();
  }

  private void expire() {
    long now = System.nanoTime();
    var deadlines = new HashMap<Long, Long>();
    sent.forEach((id, request) -> deadlines.put(id, request.deadlineNanos));
    queued.forEach((id, item) -> {
      if (item.call != null) {
        deadlines.put(id, item.deadlineNanos);
      }
    });
    deadlines.forEach((id, deadline) -> {
      if (deadline - now <= 0) {
        expire(id);
      } else {
        alarm.ringBy(deadline);
      }
    });
  }

  private void expire(long id) {
    Queued unsent = queued.remove(id);
    if (unsent != null) {
      drop(unsent, "the time ran out before the request was sent");
    }
    Sent unanswered = sent.remove(id);
    if (unanswered != null) {
      unanswered.call.fail(new CallException.OutcomeUnknown(to + " did not answer in time"));
    }
  }

  private void connect() {
    Optional<AddressBook.Entry> address = endpoint.addresses().find(to);
    if (endpoint.replaced().get()) {
      dropQueued(Inbound.REPLACED);
    } else if (address.isEmpty()) {
      dropQueued("it is not in the cluster file");
    } else if (System.nanoTime() - nextConnectNanos < 0) {
      dropQueued(lastFailure);
      scheduleReconnect();
    } else {
      connecting = true;
      turnedAway = false;
      CompletableFuture.supplyAsync(address.get()::resolve, endpoint.slowWork())
          .thenAcceptAsync(this::connect, thread);
    }
  }

  private void connect(InetSocketAddress address) {
    new Bootstrap()
        .group(thread)
        .channel(NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                Connections.open(
                    context.channel(),
                    endpoint.clientEngine(context.channel()),
                    endpoint.slowWork(),
                    new Outbound());
                context.pipeline().remove(this);
              }
            })
        .connect(address)
        .addListener(attempt -> {
          turnedAway =
              attempt.cause() instanceof ConnectException
                  && !(attempt.cause() instanceof ConnectTimeoutException);
          if (!attempt.isSuccess()) {
            disconnected(
                address.isUnresolved()
                    ? "its host name is unknown"
                    : String.valueOf(attempt.cause().getMessage()));
          }
        });
  }

  private void disconnected(String reason) {
    if (!reason.equals(lastFailure) && !thread.isShuttingDown()) {
      LOG.info("No {} connection to {}: {}", lane, to, reason);
    }
    boolean wasOpen = channel != null;
    channel = null;
    connecting = false;
    lastFailure = reason;
    nextConnectNanos = System.nanoTime() + (wasOpen ? 0 : RECONNECT_PAUSE_NANOS);
    scheduleReconnect();
    List<Sent> unanswered = List.copyOf(sent.values());
    sent.clear();
    dropQueued(reason);
    for (Sent request : unanswered) {
      request.call.fail(new CallException.OutcomeUnknown("lost " + to + ": " + reason));
    }
  }

  private void scheduleReconnect() {
    if (kept && !reconnectScheduled && !thread.isShuttingDown()) {
      reconnectScheduled = true;
      thread.schedule(this::reconnect, KEPT_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void dropQueued(String reason) {
    while (!queued.isEmpty()) {
      drop(queued.pollFirstEntry().getValue(), reason);
    }
  }

  private void drop(Queued item, String reason) {
    queuedBytes.addAndGet(-weight(item.envelope));
    if (item.call != null) {
      // A firewall may turn this node away from one that runs, but that one's own calls show it.
      boolean down = turnedAway && !endpoint.callers().ping(to);
      item.call.fail(new CallException.NotDelivered("cannot reach " + to + ": " + reason, down));
    }
  }

  private static long weight(Envelope envelope) {
    return BYTES_PER_ITEM + (long) envelope.body().length();
  }

  /** The calling end of one connection. */
  private final class Outbound extends FrameHandler {
    private @Nullable Identity listener;

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        greet(context);
      } else {
        super.userEventTriggered(context, event);
      }
    }

    @Override
    void idle(ChannelHandlerContext context) {
      Connections.ping(context.channel());
    }

    private void greet(ChannelHandlerContext context) {
      try {
        Identity found = Connections.identify(context.channel());
        if (!found.peer().id().equals(to)) {
          close(context, found.peer().id() + " answers at its address");
          return;
        }
        listener = found;
        context.writeAndFlush(Frame.of(Frame.Kind.HELLO, Hello.GREETING, endpoint.hello(lane)));
      } catch (SSLPeerUnverifiedException e) {
        exceptionCaught(context, e);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
      if (listener == null || endpoint.addresses().isReplaced(listener)) {
        close(context, "another machine has taken its place");
        return;
      }
      switch (frame.kind()) {
        case ANSWER, FAILURE -> answered(frame);
        case WELCOME ->
            welcomed(context, listener, Wire.decode(Inbound.Welcome.class, frame.body()));
        case REFUSAL ->
            refused(context, listener, new String(frame.body().array(), StandardCharsets.UTF_8));
        case MESSAGE -> endpoint.services().deliver(listener.peer(), frame.envelope());
        case PING -> {}
        case HELLO, REQUEST -> close(context, "it sent a " + frame.kind());
      }
    }

    private void refused(ChannelHandlerContext context, Identity by, String reason) {

      if (endpoint.believes(by) && reason.equals(Inbound.REPLACED)) {
        endpoint.replaced().set(true);
      }
      close(context, "refused: " + reason);
    }

    private void welcomed(ChannelHandlerContext context, Identity by, Inbound.Welcome welcome) {
      endpoint.bindLike(by, welcome.versions());
      Channel open = context.channel();
      Connections.establish(
          open,
          welcome.encrypt(),
          Connections.KEEP_ALIVE,
          new SilenceWatch(() -> !sent.isEmpty(), reason -> close(context, reason)));
      channel = open;
      connecting = false;
      lastFailure = "";
      write(open);
    }

    private void answered(Frame frame) {
      Sent request = sent.remove(frame.id());
      if (request != null) {
        request.call.complete(frame.reply());
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (channel != null && channel.isWritable()) {
        write(channel);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      disconnected(closeReason());
    }
  }
}
