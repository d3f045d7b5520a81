package io.anabranch.store.build;

import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The ranges that a store's builds offer to their {@link Crew}. They are links of their own, so
 * that they outlast a build for as long as a slower peer asks for them. Any thread.
 */
public final class Shelf {
  private static final Duration KEPT_UNASKED = Duration.ofSeconds(3);
  private static final Duration LONGEST_KEPT = Duration.ofMinutes(30);
  private static final int MOST_DIVISIONS = 16;

  /** How a source is divided. */
  public record Division(List<KeyRange> ranges) {}

  /**
   * What a replica computes for itself. What it has fetched is not listed.
   *
   * @param digests of what each finished range came to
   */
  public record Listing(Map<Integer, Long> digests, Set<Integer> underWay) {
    static final Listing EMPTY = new Listing(Map.of(), Set.of());
  }

  /** A finished range's encoded {@link Product}, and the sizes of its files. */
  public record Lot(Bytes product, Map<String, Long> fileSizes) {}

  private final Rocks rocks;
  private final Workers workers;
  private final Scheduler scheduler;
  private final Path folder;
  private final AtomicLong opened = new AtomicLong();
  private final Map<String, Offer> offers = new ConcurrentHashMap<>();
  private final Map<String, Division> divisions =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_DIVISIONS)
          .<String, Division>build()
          .asMap();
  private volatile Supplier<Crew> crew = () -> Crew.ALONE;

  /** Makes an empty shelf in a folder. Blocks. */
  Shelf(Rocks rocks, Workers workers, Path folder) {
    this.rocks = rocks;
    this.workers = workers;
    this.folder = folder;
    scheduler = workers.scheduler();
    Folders.delete(folder);
  }

  public void shareWith(Supplier<Crew> present) {
    crew = present;
  }

  Crew crew() {
    return crew.get();
  }

  /** Returns the first division that was proposed for some work. */
  public Division divide(String work, Division proposal) {
    return divisions.computeIfAbsent(work, _ -> proposal);
  }

  public Listing list(String build) {
    return asked(build).map(Offer::listing).orElse(Listing.EMPTY);
  }

  public Optional<Lot> describe(String build, int range) {
    return asked(build).map(offer -> offer.lots.get(range));
  }

  public Optional<Path> folderOf(String build) {
    return asked(build).map(offer -> offer.links);
  }

  private Optional<Offer> asked(String build) {
    Optional<Offer> offer = Optional.ofNullable(offers.get(build));
    offer.ifPresent(found -> found.askedAt = scheduler.nanos());
    return offer;
  }

  Offer open(String build) {
    var offer = new Offer(build);
    offers.put(build, offer);
    return offer;
  }

  /** One build's ranges. */
  final class Offer {
    private final String build;
    private final Path links = folder.resolve(Long.toString(opened.incrementAndGet()));
    private final Map<Integer, Lot> lots = new ConcurrentHashMap<>();
    private final Map<Integer, Long> digests = new HashMap<>();
    private final Set<Integer> underWay = new HashSet<>();
    private volatile long askedAt = scheduler.nanos();

    private Offer(String build) {
      this.build = build;
    }

    private synchronized Listing listing() {
      return new Listing(Map.copyOf(digests), Set.copyOf(underWay));
    }

    synchronized void begin(int range) {
      underWay.add(range);
    }

    /** Blocks. */
    void finish(int range, Product product, Path from) {
      Folders.create(links);
      Map<String, Long> sizes = new HashMap<>();
      for (SortedFile file : product.files()) {
        Path link = links.resolve(file.name());
        sizes.put(
            file.name(),
            Failures.call(() -> Files.size(Files.createLink(link, from.resolve(file.name())))));
      }
      lots.put(range, new Lot(Wire.encode(Product.class, product), sizes));
      long digest = product.digest();
      synchronized (this) {
        digests.put(range, digest);
        underWay.remove(range);
      }
    }

    void withdrawOnceUnasked() {
      withdrawOnceUnasked(scheduler.nanos() + LONGEST_KEPT.toNanos());
    }

    private void withdrawOnceUnasked(long deadline) {
      scheduler
          .after(KEPT_UNASKED)
          .thenRun(() -> {
            long now = scheduler.nanos();
            if (now - askedAt < KEPT_UNASKED.toNanos() && now - deadline < 0) {
              withdrawOnceUnasked(deadline);
            } else {
              withdraw();
            }
          });
    }

    void withdraw() {
      offers.remove(build, this);
      workers
          .chores()
          .submit(() -> {
            rocks.ifOpen(() -> Folders.delete(links));
            return true;
          });
    }
  }
}
