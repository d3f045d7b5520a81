package io.anabranch.protocol.sql;

import com.google.common.hash.Hashing;
import io.anabranch.net.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Names a transaction, or a statement outside one. A gateway runs one at a time in each slot, with
 * rising sequence numbers, so a shard need remember only the last outcome of each slot.
 */
public record TransactionId(Slot slot, long sequence) implements Comparable<TransactionId> {
  private static final Comparator<TransactionId> ORDER =
      Comparator.comparingLong(TransactionId::sequence)
          .thenComparingLong(id -> id.slot().client())
          .thenComparingInt(id -> id.slot().number());

  private static final int RANDOM_BITS = 40;

  /** One of a gateway's slots. The gateway draws its client number when it starts. */
  public record Slot(long client, int number) {}

  /**
   * Returns a number that is new for each life of a gateway, and starts with a hash of its name.
   */
  public static long drawClient(NodeId gateway, RandomGenerator random) {
    return mark(gateway) << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  /** Returns the one of the nodes that can have drawn the client number, unless several can. */
  public static Optional<NodeId> gatewayOf(long client, Set<NodeId> nodes) {
    List<NodeId> able = ableToDraw(client, nodes);
    return able.size() == 1 ? Optional.of(able.getFirst()) : Optional.empty();
  }

  /**
   * Names the one in which a shard writes an attempt's cargo. Attempts only rise, and production
   * has one at a time.
   */
  public static TransactionId ofCargo(long attempt) {
    // No gateway draws a negative number.
    return new TransactionId(new Slot(-1, 0), attempt);
  }

  public boolean isOfCargo() {
    return slot.client() == -1;
  }

  static List<NodeId> ableToDraw(long client, Set<NodeId> nodes) {
    return nodes.stream().filter(node -> mark(node) == client >>> RANDOM_BITS).toList();
  }

  private static long mark(NodeId node) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(node.name()).asLong() >>> RANDOM_BITS;
  }

  @Override
  public int compareTo(TransactionId other) {
    return ORDER.compare(this, other);
  }
}
