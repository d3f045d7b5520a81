package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Keeps a store's loop from waiting for the disk. Work that can start again reads only from memory,
 * and what it misses is fetched by other threads. A fetch hands over no value: it only fills the
 * block cache, where the next try reads what is current by then. So nothing fetched can be stale.
 */
public final class LoopReads {
  private static final Counter FETCHES = Metrics.counter("anabranch.store.fetches");
  private static final Counter WAITS = Metrics.counter("anabranch.store.loop.disk.waits");

  /** Past so many, a fetch reads nothing, and the loop's own wait holds its clients back. */
  private static final int MOST_FETCHES = 16_384;

  /** A search that needs more reads than this is not worth starting again for each. */
  private static final int MOST_MISSES_OF_A_PIECE = 256;

  /** What {@link #briefly} may read, in steps of a scan. That is about 200 µs of work. */
  private static final int BRIEF_STEPS = 400;

  static final int STEPS_OF_A_SEEK = 12;
  private static final int STEPS_OF_A_LOOKUP = 5;

  /** A paused scan keeps what it has peeked at, which no account counts. */
  static final int MOST_PEEKED_BYTES = 64 << 10;

  /** The tries of one piece of work after another, such as a statement's rows. For the loop. */
  public final class Tries {
    private final Set<Miss.Read> missed = HashSet.newHashSet(0);
    private boolean givenUp;

    private Tries() {}

    /**
     * Does as {@link #fromMemory}. But work that has missed the same twice reads it on the loop, so
     * that it ends whatever the cache evicts. The page cache then has it, or else the disk fails.
     */
    public <T> T run(Supplier<T> work) {
      try {
        T result = givenUp ? work.get() : fromMemory(work);
        missed.clear();
        givenUp = false;
        return result;
      } catch (Miss miss) {
        givenUp = !missed.add(miss.read()) || missed.size() > MOST_MISSES_OF_A_PIECE;
        throw miss;
      }
    }
  }

  private final Rocks rocks;
  private final Map<Miss.Read, CompletableFuture<Void>> fetching = new ConcurrentHashMap<>();
  private final List<RecentKeys> noting = new CopyOnWriteArrayList<>();
  private final Runnable waited = this::waited;
  private volatile Residence residence = Residence.MEMORY;
  private volatile @Nullable Loop loop;
  private volatile @Nullable Scheduler scheduler;
  private long waits;

  /** The thread that is within {@link #fromMemory}. Others may see any value but their own. */
  private @Nullable Thread refusing;

  /** Whether that thread is within {@link #briefly}, and what it may still read there. */
  private boolean brief;

  private int stepsLeft;

  LoopReads(Rocks rocks) {
    this.rocks = rocks;
  }

  /** Gives the store to a loop. Until then all reads wait. */
  public void serve(Loop owner, Scheduler threads, Residence blocks) {
    loop = owner;
    scheduler = threads;
    residence = blocks;
  }

  /** Returns whether reads go to the disk just now. Any thread. */
  public boolean isCold() {
    return residence.isCold();
  }

  /** Returns for how long the oldest lookup that is under way has waited. Any thread. */
  public long delayNanos() {
    return residence.delayNanos();
  }

  /** Returns how many reads have made the loop wait for the disk. For the loop. */
  public long waits() {
    return waits;
  }

  /** Starts to note the keys that are looked up in a space. Any thread. */
  public RecentKeys noteKeys(Space space) {
    var keys = new RecentKeys(space, noting::remove);
    noting.add(keys);
    return keys;
  }

  public Tries tries() {
    return new Tries();
  }

  /**
   * Runs work on the loop, and ends it with a {@link Miss} at a read that would wait for the disk.
   * It must leave no cursor open.
   */
  public <T> T fromMemory(Supplier<T> work) {
    if (refusing != null || !residence.isCold()) {
      return work.get();
    }
    refusing = Thread.currentThread();
    try {
      return work.get();
    } finally {
      refusing = null;
    }
  }

  /**
   * Runs work on the loop that would otherwise go to another thread. It gives that up, and returns
   * null, at the first read that the block cache cannot serve, and after a few hundred entries,
   * whether the work is shown them or not.
   */
  public <T> @Nullable T briefly(Supplier<@Nullable T> work) {
    Thread outer = refusing;
    refusing = Thread.currentThread();
    brief = true;
    stepsLeft = BRIEF_STEPS;
    try {
      return work.get();
    } catch (Miss _) {
      return null;
    } finally {
      brief = false;
      refusing = outer;
    }
  }

  boolean isBrief() {
    return refuses() && brief;
  }

  void countIfBrief(int steps, Miss.Read read) {
    if (isBrief() && (stepsLeft -= steps) < 0) {
      throw new Miss(read);
    }
  }

  /** Says that the work at hand can no longer start again, so that its reads must wait. */
  public void noWayBack() {
    refusing = null;
  }

  /** Completes, on any thread, once memory should have what was missed. It never fails. */
  public CompletableFuture<Void> fetch(Miss miss) {
    Miss.Read read = miss.read();
    CompletableFuture<Void> begun = fetching.get(read);
    Scheduler threads = scheduler;
    if (begun != null) {
      return begun;
    }
    if (threads == null || fetching.size() >= MOST_FETCHES) {
      return CompletableFuture.completedFuture(null);
    }
    FETCHES.increment();
    var fetched = new CompletableFuture<Void>();
    fetching.put(read, fetched);
    // Whoever needs the block meets any failure again, in its own read.
    threads
        .offloadRead(() -> rocks.call(db -> load(db, read)))
        .whenComplete((_, _) -> {
          fetching.remove(read);
          fetched.complete(null);
        });
    return fetched;
  }

  public CompletableFuture<Void> fetch(Collection<Miss> misses) {
    return CompletableFuture.allOf(
        misses.stream().map(this::fetch).toArray(CompletableFuture<?>[]::new));
  }

  private boolean load(RocksDB db, Miss.Read read) {
    rocks.families().ifPresent(read.family(), family -> load(db, family, read));
    return true;
  }

  private void load(RocksDB db, ColumnFamilyHandle family, Miss.Read read) {
    switch (read) {
      case Miss.Lookup(_, Bytes key) ->
          watch(read, () -> Failures.call(() -> db.get(family, key.array(), new byte[0])));
      case Miss.Seek seek -> {
        try (var scan =
            new SpaceScan(seek, this, options -> db.newIterator(family, options), _ -> {})) {
          scan.touch();
        }
      }
    }
  }

  /** Returns whether this thread must not wait for the disk. */
  boolean refuses() {
    return Thread.currentThread().equals(refusing);
  }

  /** Throws if a read is to miss in any case, and returns whether to keep it to the block cache. */
  boolean requireMemory(Miss.Read read) {
    if (residence.lacks(read)) {
      throw new Miss(read);
    }
    return residence.asksCache();
  }

  <T> T watch(Miss.Read what, Supplier<T> read) {
    Loop owner = loop;
    return residence.watch(what, read, owner != null && owner.isCurrent() ? waited : null);
  }

  private void waited() {
    waits++;
    WAITS.increment();
  }

  /** Looks a key up by the first options, or by the second if it must keep to the block cache. */
  Optional<Bytes> get(
      RocksDB db, Space space, Bytes key, ReadOptions anywhere, Supplier<ReadOptions> cached) {
    ColumnFamilyHandle family = rocks.families().handle(space.family());
    note(space, key);
    byte[] stored = space.stored(key);
    var read = new Miss.Lookup(space.family(), Bytes.wrap(stored));
    countIfBrief(STEPS_OF_A_LOOKUP, read);
    if (refuses() && requireMemory(read)) {
      byte[] value = CacheProbe.get(db, family, cached.get(), read);
      // RocksDB also gives an empty value for a key whose file is not open yet.
      if (value == null || value.length > 0) {
        return Rocks.found(value);
      }
    }
    return watch(read, () -> Failures.call(() -> Rocks.found(db.get(family, anywhere, stored))));
  }

  /**
   * On a cold store, begins to fetch what the cache lacks of several keys, so that their waits
   * overlap. Returns the values that it came across, and null for each that is left to {@link
   * #get}. RocksDB's own MultiGet will not do: it reads from the disk even if told to keep to the
   * cache, and one block after another.
   */
  List<@Nullable Bytes> peek(
      RocksDB db,
      Space space,
      List<Bytes> keys,
      ReadOptions anywhere,
      Supplier<ReadOptions> cached) {
    List<@Nullable Bytes> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
    if (refuses() || !residence.isCold()) {
      return values;
    }
    ColumnFamilyHandle family = rocks.families().handle(space.family());
    int misses = 0;
    long room = MOST_PEEKED_BYTES;
    for (int i = 0; i < keys.size() && room > 0; i++) {
      Bytes key = keys.get(i);
      var read = new Miss.Lookup(space.family(), Bytes.wrap(space.stored(key)));
      Bytes value;
      try {
        value = inMemory(db, family, read, cached.get());
        note(space, key);
      } catch (Miss miss) {
        // Neighbours often share the first one's block. The caller reads the second at once.
        value = ++misses == 1 ? get(db, space, key, anywhere, cached).orElse(null) : null;
        if (misses > 2) {
          var _ = fetch(miss);
        }
      }
      room -= value == null ? 0 : value.length();
      values.set(i, room > 0 ? value : null);
    }
    return values;
  }

  private @Nullable Bytes inMemory(
      RocksDB db, ColumnFamilyHandle family, Miss.Lookup read, ReadOptions cached) {
    if (residence.lacks(read)) {
      throw new Miss(read);
    }
    byte[] value = CacheProbe.get(db, family, cached, read);
    return value == null || value.length == 0 ? null : Bytes.wrap(value);
  }

  private void note(Space space, Bytes key) {
    for (RecentKeys keys : noting) {
      keys.note(space, key);
    }
  }

  /** Returns what to throw for the failure of a read that kept to the block cache. */
  static RuntimeException failure(RocksDBException e, Miss.Read read) {
    return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete
        ? new Miss(read)
        : Failures.of(e);
  }
}
