package io.anabranch.net.files;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.tcp.Line;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks one source for pieces, and moves to the next when it fails. */
final class ChunkSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);
  private static final Duration PAUSE_BETWEEN_ROUNDS = Duration.ofMillis(200);
  private static final int ROUNDS = 3;

  /** A request in flight. */
  record Pending(int source, Chunks.Read read, CompletableFuture<Bytes> answer) {}

  private final Transport transport;
  private final Scheduler scheduler;
  private final int group;
  private final List<NodeId> sources;
  private final CompletableFuture<?> fetch;
  private volatile int current;

  /** Every wait for a piece fails once the fetch is cancelled. */
  ChunkSource(
      Transport transport,
      Scheduler scheduler,
      int group,
      List<NodeId> sources,
      CompletableFuture<?> fetch) {
    this.fetch = fetch;
    this.transport = transport;
    this.scheduler = scheduler;
    this.group = group;
    this.sources = List.copyOf(sources);
  }

  int group() {
    return group;
  }

  /** Returns what opens lines to the source that last answered. */
  Optional<Line.Opener> lines() {
    return transport.linesTo(sources.get(current));
  }

  Pending ask(Chunks.Read read) {
    return ask(current, read);
  }

  private Pending ask(int source, Chunks.Read read) {
    return new Pending(source, read, call(source, read));
  }

  /** Returns the checked piece, which is empty when the receiver already holds it. */
  ByteBuffer await(Pending pending) {
    try {
      return pending.read.pieceOf(awaitAnswer(pending));
    } catch (CallException | FileTransfer.SourceGoneException e) {
      return askEach(pending.read);
    }
  }

  /**
   * Asks again, ever less often, in case the request or its answer was lost. The first request
   * stays open, so a slow link loses nothing, and its timeout ends the wait.
   */
  private Bytes awaitAnswer(Pending pending) {
    CompletableFuture<Bytes> answer = pending.answer;
    for (Duration patience = FIRST_PATIENCE;
        !answer.isDone();
        patience = patience.multipliedBy(2)) {
      CompletableFuture<Void> timer = scheduler.after(patience);
      scheduler.await(
          CompletableFuture.anyOf(answer.exceptionally(_ -> Chunks.GONE), timer, fetch));
      timer.cancel(false);
      if (!answer.isDone()) {
        answer = answer.applyToEither(call(pending.source, pending.read), bytes -> bytes);
      }
    }
    return scheduler.await(answer);
  }

  private ByteBuffer askEach(Chunks.Read read) {
    int first = current;
    for (int round = 1; ; round++) {
      CallException failure = null;
      for (int i = 0; i < sources.size(); i++) {
        int source = (first + i) % sources.size();
        try {
          Bytes answer = awaitAnswer(ask(source, read));
          if (!answer.equals(Chunks.GONE)) {
            ByteBuffer piece = read.pieceOf(answer);
            current = source;
            return piece;
          }
        } catch (CallException e) {
          failure = e;
        }
      }
      if (failure == null) {
        throw new FileTransfer.SourceGoneException(read.id());
      }
      if (round == ROUNDS) {
        throw failure;
      }
      scheduler.sleep(PAUSE_BETWEEN_ROUNDS);
    }
  }

  private CompletableFuture<Bytes> call(int source, Chunks.Read read) {
    return transport.call(sources.get(source), group, read, TIMEOUT);
  }
}
