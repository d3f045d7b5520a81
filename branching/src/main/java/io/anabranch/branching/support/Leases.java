package io.anabranch.branching.support;

import io.anabranch.net.Done;
import io.anabranch.shard.role.ShardHost;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Things that a remote reader holds, and loses by falling silent. Any thread may use it. */
public final class Leases<K, V> implements AutoCloseable {
  private static final Duration TERM = Duration.ofSeconds(60);

  /** What is held keeps disk from being freed, so even a reader that goes on loses it at last. */
  private static final Duration LONGEST_LIFE = Duration.ofHours(24);

  private record Lease<V>(V value, long grantedAtNanos, long renewedAtNanos) {}

  private final ShardHost host;
  private final Duration term;
  private final int capacity;
  private final Consumer<V> free;
  private final LinkedHashMap<K, Lease<V>> leases = new LinkedHashMap<>();

  /** Past the capacity, the lease that was used longest ago is lost. */
  public Leases(ShardHost host, int capacity, Consumer<V> free) {
    this(host, TERM, capacity, free);
  }

  public Leases(ShardHost host, Duration term, int capacity, Consumer<V> free) {
    this.host = host;
    this.term = term;
    this.capacity = capacity;
    this.free = free;
  }

  public synchronized void grant(K key, V value) {
    if (leases.size() >= capacity) {
      release(leases.firstEntry().getKey());
    }
    long now = host.scheduler().nanos();
    leases.put(key, new Lease<>(value, now, now));
    expire(key);
  }

  /** Renews a lease and returns what it holds. */
  public synchronized Optional<V> use(K key) {
    Lease<V> lease = leases.get(key);
    long now = host.scheduler().nanos();
    if (lease == null || now - lease.grantedAtNanos() > LONGEST_LIFE.toNanos()) {
      return Optional.empty();
    }
    leases.putLast(key, new Lease<>(lease.value(), lease.grantedAtNanos(), now));
    return Optional.of(lease.value());
  }

  public synchronized boolean isEmpty() {
    return leases.isEmpty();
  }

  public synchronized Done release(K key) {
    Lease<V> lease = leases.remove(key);
    if (lease != null) {
      free.accept(lease.value());
    }
    return Done.DONE;
  }

  private synchronized void expire(K key) {
    Lease<V> lease = leases.get(key);
    Duration left =
        lease == null
            ? Duration.ZERO
            : term.minusNanos(host.scheduler().nanos() - lease.renewedAtNanos());
    if (left.isPositive()) {
      host.loop().schedule(left, () -> expire(key));
    } else {
      release(key);
    }
  }

  @Override
  public synchronized void close() {
    List.copyOf(leases.keySet()).forEach(this::release);
  }
}
