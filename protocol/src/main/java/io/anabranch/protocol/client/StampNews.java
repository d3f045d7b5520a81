package io.anabranch.protocol.client;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StampRequests.Heard;
import io.anabranch.protocol.sql.StampRequests.StampRose;
import io.anabranch.protocol.sql.StampRequests.Writer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells other gateways of a commit's stamp before the commit is acknowledged, so that no commit
 * which begins afterwards gets a lower one. It waits only briefly, and remembers who had not heard:
 * {@link CommitOrder} asks for that. The gateways that it is asked about are those that it tells
 * from then on. Only reads raise stamps, so most commits have no news. Any thread.
 */
final class StampNews {
  /** A gateway that is slower than this is not awaited again until it has answered. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(50);

  private static final Duration BEFORE_DETOUR = Duration.ofMillis(10);

  /** One life of another gateway. One message is under way at a time. */
  private final class Peer {
    private Writer writer;
    private long known;
    private long wanted;
    private long sent;

    /** The highest stamp that was acknowledged before this gateway had heard of it. */
    private long missed = acknowledged;

    private boolean silent;
    private @Nullable CompletableFuture<Done> underWay;
    private CompletableFuture<Done> next = new CompletableFuture<>();

    Peer(Writer writer) {
      this.writer = writer;
    }

    /** Returns what to wait for, or null if nothing. */
    @Nullable CompletableFuture<Done> tell(long stamp) {
      if (stamp <= known) {
        return null;
      }
      wanted = Math.max(wanted, stamp);
      if (underWay == null) {
        send();
      }
      return silent || underWay == null ? null : stamp <= sent ? underWay : next;
    }

    void noteAcknowledged(long stamp) {
      if (known < stamp) {
        missed = Math.max(missed, stamp);
        silent = true;
      }
    }

    private void send() {
      CompletableFuture<Done> round = next;
      next = new CompletableFuture<>();
      underWay = round;
      sent = wanted;
      call(writer, sent, List.of())
          .thenAccept(heard -> {
            answered(heard);
            round.complete(Done.DONE);
          });
    }

    private void answered(boolean heard) {
      synchronized (StampNews.this) {
        if (!heard) {
          peers.remove(writer.client());
          next.complete(Done.DONE);
          return;
        }
        known = sent;
        silent = false;
        underWay = null;
        if (wanted > known) {
          send();
        }
      }
    }
  }

  private final Router router;
  private final Scheduler scheduler;
  private final long client;
  private final Map<Long, Peer> peers = new LinkedHashMap<>();

  /** Every peer knows this stamp, or is known to have missed it. */
  private volatile long acknowledged;

  StampNews(Router router, Scheduler scheduler, long client) {
    this.router = router;
    this.scheduler = scheduler;
    this.client = client;
  }

  Transport.Registration hear(NodeKind shards, LongConsumer listener) {
    Transport transport = router.transport();
    return transport.serve(
        Topology.NODE_GROUP,
        StampRose.class,
        EnumSet.of(transport.kind(), shards),
        (_, news) -> {
          listener.accept(news.stamp());
          return CompletableFuture.completedFuture(
              new Heard(news.client() == client && toldInTime(news.stamp(), news.others())));
        });
  }

  /** Must have returned before a commit with this stamp is acknowledged. */
  void tellAll(long stamp) {
    if (stamp <= acknowledged) {
      return;
    }
    List<CompletableFuture<Done>> answers;
    synchronized (this) {
      answers =
          List.copyOf(peers.values()).stream()
              .flatMap(peer -> Stream.ofNullable(peer.tell(stamp)))
              .toList();
    }
    if (!answers.isEmpty()) {
      CompletableFuture<Void> timer = scheduler.after(LONGEST_WAIT);
      scheduler.await(CompletableFuture.anyOf(Futures.successes(answers), timer));
      timer.cancel(false);
    }
    synchronized (this) {
      peers.values().forEach(peer -> peer.noteAcknowledged(stamp));
      acknowledged = Math.max(acknowledged, stamp);
    }
  }

  /**
   * Gives whether a gateway says that it acknowledged no commit at the stamp, or above it, before
   * the others had heard of that stamp.
   */
  CompletableFuture<Boolean> ask(Writer writer, long stamp, List<Writer> others) {
    return writer.client() == client
        ? CompletableFuture.completedFuture(toldInTime(stamp, others))
        : call(writer, stamp, others);
  }

  private synchronized boolean toldInTime(long stamp, List<Writer> others) {
    boolean told = true;
    for (Writer other : others) {
      Peer peer = peers.computeIfAbsent(other.client(), _ -> new Peer(other));
      peer.writer = other;
      told &= peer.missed < stamp;
    }
    return told;
  }

  /** Gateways need not reach each other, or know of each other, so a shard is the second way. */
  private CompletableFuture<Boolean> call(Writer to, long stamp, List<Writer> others) {
    var news = new StampRose(to.client(), stamp, others);
    var answer = new CompletableFuture<Boolean>();
    CompletableFuture<Void> detour = scheduler.after(BEFORE_DETOUR);
    detour.thenRun(() ->
        router
            .call(to.shard(), news, StampRose.PATIENCE)
            .whenComplete((heard, failure) -> answer.complete(failure == null && heard.inTime())));
    news.deliver(router.transport())
        .thenAccept(heard -> {
          if (heard.isPresent()) {
            detour.cancel(false);
            answer.complete(heard.get().inTime());
          }
        });
    return answer;
  }
}
