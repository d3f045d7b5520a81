package io.anabranch.net.files;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks one source for pieces, and moves to the next when it fails. */
final class ChunkSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PAUSE_BETWEEN_ROUNDS = Duration.ofMillis(200);
  private static final int ROUNDS = 3;

  /** A request in flight. */
  record Pending(Chunks.Read read, CompletableFuture<Bytes> answer) {}

  private final Transport transport;
  private final Scheduler scheduler;
  private final int group;
  private final List<NodeId> sources;
  private volatile int current;

  ChunkSource(Transport transport, Scheduler scheduler, int group, List<NodeId> sources) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.group = group;
    this.sources = List.copyOf(sources);
  }

  Pending ask(Chunks.Read read) {
    return new Pending(read, call(current, read));
  }

  /** Returns the checked piece, which is empty when the receiver already holds it. */
  ByteBuffer await(Pending pending) {
    try {
      return pending.read.pieceOf(scheduler.await(pending.answer));
    } catch (CallException | FileTransfer.SourceGoneException e) {
      return askEach(pending.read);
    }
  }

  private ByteBuffer askEach(Chunks.Read read) {
    int first = current;
    for (int round = 1; ; round++) {
      CallException failure = null;
      for (int i = 0; i < sources.size(); i++) {
        int source = (first + i) % sources.size();
        try {
          Bytes answer = scheduler.await(call(source, read));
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
