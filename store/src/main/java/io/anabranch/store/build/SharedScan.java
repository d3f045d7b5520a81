package io.anabranch.store.build;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the files of every range of a build, by building some and fetching the others. Each replica
 * starts at its own part of the source, and fetches a range that two peers have computed alike. So
 * no replica's mistake reaches another, and a slow one only builds less.
 */
final class SharedScan {
  private static final Logger LOG = LoggerFactory.getLogger(SharedScan.class);

  /** Fewer are built before the peers could tell of them. */
  private static final int LEAST_RANGES = 6;

  private static final int FETCHERS = 3;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(25);
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);

  /** All that a build's entries depend on, without anything that is a replica's own. */
  private record Work(
      TreeId source,
      Layout layout,
      Tally rows,
      List<Build.Member> members,
      @Nullable Slots slots) {}

  private final BuildFolder folder;
  private final TaskRunner runner;
  private final Scheduler scheduler;
  private final Meter meter;
  private final Shelf shelf;
  private final String name;
  private final int count;
  private final SortedMap<Integer, Product> products = new ConcurrentSkipListMap<>();
  private final AtomicInteger fetched = new AtomicInteger();

  SharedScan(
      Build build,
      List<KeyRange> ranges,
      BuildFolder folder,
      TaskRunner runner,
      Meter meter,
      Shelf shelf) {
    this.folder = folder;
    this.runner = runner;
    this.meter = meter;
    this.shelf = shelf;
    scheduler = runner.workers().scheduler();
    name = nameOf(build) + hash(Shelf.Division.class, new Shelf.Division(ranges));
    count = ranges.size();
  }

  /**
   * Rows under a new key are sorted after the scan, which is most of the work and is not shared.
   */
  static boolean suits(Build build, List<KeyRange> ranges) {
    return ranges.size() >= LEAST_RANGES
        && build.members().stream()
            .noneMatch(member ->
                member.definition() instanceof TreeDef.Rows rows
                    && !Translator.keepsKey(rows.mapping()));
  }

  /** Returns the ranges that the crew uses. A replica that cannot find out builds alone. */
  static List<KeyRange> agree(Build build, List<KeyRange> own, Shelf shelf, Scheduler scheduler) {
    String work = nameOf(build);
    var proposal = new Shelf.Division(own);
    Shelf.Division decided =
        shelf
            .crew()
            .arbiter()
            .map(arbiter ->
                scheduler.await(arbiter.divide(work, proposal).exceptionally(_ -> proposal)))
            .orElse(proposal);
    return shelf.divide(work, decided).ranges();
  }

  private static String nameOf(Build build) {
    return hash(
        Work.class,
        new Work(
            build.source(), build.layout(), build.input().tally(), build.members(), build.slots()));
  }

  private static <T> String hash(Class<T> type, T value) {
    return Hashing.sha256().hashBytes(Wire.encode(type, value).array()).toString();
  }

  /** Returns each range's product, given what builds and records one. */
  List<Product> run(IntFunction<Product> builder) {
    Crew crew = shelf.crew();
    List<Integer> lacking = new ArrayList<>();
    for (int step = 0; step < count; step++) {
      int range = (count * crew.seat() / crew.size() + step) % count;
      if (runner
          .guard(() -> folder.recorded(BuildFolder.scanName(range), Product.class))
          .isPresent()) {
        products.put(range, builder.apply(range));
      } else {
        lacking.add(range);
      }
    }
    var board = new RangeBoard(lacking, scheduler::nanos);
    Shelf.Offer offer = shelf.open(name);
    List<Runnable> lanes = new ArrayList<>(List.of(() -> listen(board)));
    int ownShare = Math.ceilDiv(count * RangeBoard.WITNESSES, crew.size());
    lanes.addAll(
        Collections.nCopies(
            Math.min(ownShare, runner.lanes()), () -> build(board, offer, builder)));
    lanes.addAll(
        Collections.nCopies(
            FETCHERS, () -> workOff(board, board::takeToFetch, fetch -> fetch(board, fetch))));
    try {
      runner.runEach(lanes);
    } catch (RuntimeException e) {
      offer.withdraw();
      throw e;
    }
    offer.withdrawOnceUnasked();
    LOG.info("Fetched {} of a build's {} ranges from peers", fetched, count);
    return List.copyOf(products.values());
  }

  private <T> void workOff(RangeBoard board, Supplier<Optional<T>> next, Consumer<T> work) {
    while (!board.isDone()) {
      runner.requireWanted();
      next.get().ifPresentOrElse(work, () -> scheduler.sleep(BETWEEN_LOOKS));
    }
  }

  /** A silent peer holds up no news of another. */
  private void listen(RangeBoard board) {
    Set<String> asked = ConcurrentHashMap.newKeySet();
    while (!board.isDone()) {
      runner.requireWanted();
      for (Crew.Mate mate : shelf.crew().mates()) {
        if (asked.add(mate.name())) {
          mate.list(name)
              .exceptionally(_ -> Shelf.Listing.EMPTY)
              .thenAccept(listing -> {
                board.heard(mate.name(), listing);
                asked.remove(mate.name());
              });
        }
      }
      scheduler.sleep(BETWEEN_QUESTIONS);
    }
  }

  private void build(RangeBoard board, Shelf.Offer offer, IntFunction<Product> builder) {
    workOff(
        board,
        () -> board.takeToBuild(FETCHERS),
        range -> {
          offer.begin(range);
          Product product = builder.apply(range);
          runner.guard(() -> {
            offer.finish(range, product, folder.folder());
            return true;
          });
          products.put(range, product);
          board.built(range);
        });
  }

  private void fetch(RangeBoard board, RangeBoard.Fetch fetch) {
    Optional<Product> arrived = tryToReceive(board, fetch);
    if (arrived.isEmpty()) {
      board.failed(fetch);
      Failpoints.reach("build.fetch-failed");
      return;
    }
    products.put(fetch.range(), runner.makeOnce(BuildFolder.scanName(fetch.range()), arrived::get));
    meter.part().finish(arrived.get());
    fetched.incrementAndGet();
    board.fetched(fetch);
    Failpoints.reach("build.range-fetched");
  }

  /** Whatever went wrong, building the range either mends it or meets it again. */
  private Optional<Product> tryToReceive(RangeBoard board, RangeBoard.Fetch fetch) {
    try {
      return shelf.crew().mates().stream()
          .filter(mate -> mate.name().equals(fetch.lender()))
          .findAny()
          .map(lender -> receive(lender, fetch, () -> board.isOverdue(fetch)));
    } catch (RuntimeException e) {
      runner.requireWanted();
      LOG.warn("Could not take a built range from {}: {}", fetch.lender(), e.toString());
      return Optional.empty();
    }
  }

  private Product receive(Crew.Mate lender, RangeBoard.Fetch fetch, BooleanSupplier overdue) {
    Shelf.Lot lot = scheduler.await(lender.describe(name, fetch.range()));
    Product product = Wire.decode(Product.class, lot.product());
    List<String> files = Lists.transform(product.files(), SortedFile::name);
    String prefix = BuildFolder.scanName(fetch.range()) + ".";
    Preconditions.checkState(
        product.digest() == fetch.digest()
            && files.stream()
                .allMatch(file -> file.startsWith(prefix) && lot.fileSizes().containsKey(file)),
        "it is not the range that was listed");
    folder.requireRoom(0);
    Crew.Delivery delivery = lender.fetch(name, lot.fileSizes(), runner::priority);
    try {
      while (!delivery.arrived().isDone()) {
        runner.requireWanted();
        Preconditions.checkState(!overdue.getAsBoolean(), "it comes too slowly");
        scheduler.await(
            CompletableFuture.anyOf(delivery.arrived(), scheduler.after(BETWEEN_QUESTIONS)));
      }
      scheduler.await(delivery.arrived());
      Failpoints.reach("build.range-arrived");
      var check = new CheckTask(delivery.folder().toString(), folder.caching(), product);
      Preconditions.checkState(
          runner.run(check), "its files hold other entries than were computed");
      return runner.guard(() -> {
        for (String file : files) {
          Failures.run(() ->
              Files.move(
                  delivery.folder().resolve(file),
                  folder.file(file),
                  StandardCopyOption.ATOMIC_MOVE));
        }
        return product;
      });
    } finally {
      delivery.discard().run();
    }
  }
}
