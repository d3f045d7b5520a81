package io.anabranch.branching.seed;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.model.schema.Table;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of a seed that come after its adoption: which is next, from which checkpoint, and
 * their way into the store. Any checkpoint will do that the mirror has passed, so a leader can
 * change its lender and keep what has arrived. It is for the copy's task, unless a method says
 * otherwise.
 */
final class LaterTables {
  private static final Logger LOG = LoggerFactory.getLogger(LaterTables.class);
  private static final Duration POLL = Duration.ofMillis(20);

  /** The feed may itself be waiting for a table, at a swap that lies before the checkpoint. */
  private static final Duration FEED_PATIENCE = Duration.ofSeconds(30);

  /** Files are given up because they do not fit the mirror. */
  static final class MismatchException extends RuntimeException {
    MismatchException(String reason) {
      super(reason);
    }
  }

  /** A piece that has been copied, and is on its way into the store. */
  record Landing(Piece piece, NodeId source, CompletableFuture<Done> done) {}

  private record Rank(Table table, Demand.Level demand, long bytesLeft, Set<Piece> pieces) {}

  private final MirrorState.Seed seed;
  private final Store store;
  private final Scheduler scheduler;
  private final Demand demand;
  private final Loan first;
  private final Set<TreeId> absentAtAdoption;
  private final Deque<Landing> landings = new ArrayDeque<>();
  private volatile Loan loan;

  /** The mirror's position, or -1 until this replica has applied the adoption. */
  private volatile long position = -1;

  private volatile long feedBuiltAtNanos;
  private volatile boolean stopped;

  LaterTables(MirrorState.Seed seed, Loan first, ShardHost host, Demand demand) {
    this.seed = seed;
    this.first = first;
    this.demand = demand;
    store = host.store();
    scheduler = host.scheduler();
    loan = first;
    feedBuiltAtNanos = scheduler.nanos();
    absentAtAdoption = Set.copyOf(first.laterTrees().values());
  }

  /** Any thread. */
  void mirrorIsAt(long applied) {
    position = applied;
  }

  /** Notes that the feed waits for a build, which ends without any further table. Any thread. */
  void feedIsBuilding() {
    feedBuiltAtNanos = scheduler.nanos();
  }

  /** Any thread. */
  void stop() {
    stopped = true;
  }

  /** Any thread. */
  Loan loan() {
    return loan;
  }

  void use(Loan next) {
    loan = next;
    LOG.info(
        "The rest of the seed comes from {}, at position {}",
        next.checkpoint().holder(),
        next.checkpoint().tail().position());
    if (!next.equals(first)) {
      Failpoints.reach("seed.lender-replaced");
    }
  }

  /** Any thread. */
  Set<TreeId> lacking() {
    return position < 0 ? absentAtAdoption : store.absentTrees();
  }

  boolean isLanding() {
    return !landings.isEmpty();
  }

  boolean haveCome() {
    return lacking().isEmpty() && landings.isEmpty();
  }

  /** Returns what a checkpoint would still have to send. Any thread. */
  long bytesLeft(Loan of) {
    return of.piecesWith(lacking()).mapToLong(Piece::bytesLeft).sum();
  }

  /** Returns the tables that are still to come, in that order. Any thread. */
  List<String> names() {
    return ranks().map(rank -> rank.table().name()).toList();
  }

  /** Those in demand come first, and of equals the one that will be whole soonest. */
  private Stream<Rank> ranks() {
    Set<TreeId> lacking = lacking();
    Map<TreeId, Piece> pieceOf = new HashMap<>();
    loan.piecesWith(lacking)
        .forEach(piece -> piece.trees.values().forEach(tree -> pieceOf.put(tree, piece)));
    return seed.tables().schema().tables().stream()
        .filter(table -> seed.tables().hasAny(table.id(), lacking))
        .map(table -> {
          Set<Piece> pieces =
              Sets.intersection(seed.tables().placement(table.id()).trees(), lacking).stream()
                  .map(pieceOf::get)
                  .filter(Objects::nonNull)
                  .collect(Collectors.toSet());
          return new Rank(
              table,
              demand.of(table.id()),
              pieces.stream().mapToLong(Piece::bytesLeft).sum(),
              pieces);
        })
        .sorted(Comparator.comparing(Rank::demand).thenComparingLong(Rank::bytesLeft));
  }

  /** What to copy next, and how much it is wanted. */
  record Next(Piece piece, Demand.Level demand) {}

  Optional<Next> next() {
    Set<Piece> copied = landings.stream().map(Landing::piece).collect(Collectors.toSet());
    return ranks()
        .flatMap(rank ->
            Sets.difference(rank.pieces(), copied).stream()
                .sorted(
                    Comparator.comparingLong(Piece::bytesLeft)
                        .thenComparing(piece -> piece.manifest.id()))
                .map(piece -> new Next(piece, rank.demand())))
        .findFirst();
  }

  /** Starts to take in a piece of the present loan, after those before it. */
  void land(Piece piece, NodeId source) {
    Loan of = loan;
    CompletableFuture<Done> before =
        landings.isEmpty()
            ? CompletableFuture.completedFuture(Done.DONE)
            : landings.getLast().done();
    landings.add(
        new Landing(
            piece,
            source,
            before
                .exceptionally(_ -> Done.DONE)
                .thenCompose(_ -> scheduler.spawn("seed-landing", () -> takeIn(of, piece)))));
  }

  /** Returns the oldest landing once, when it has ended. */
  Optional<Landing> takeEnded() {
    return !landings.isEmpty() && landings.getFirst().done().isDone()
        ? Optional.of(landings.removeFirst())
        : Optional.empty();
  }

  private Done takeIn(Loan of, Piece piece) {
    awaitPosition(of.checkpoint().tail().position());
    Store.Arrival arrival =
        scheduler.await(
            scheduler.offload(() -> {
              List<Piece> read = Stream.of(of.head(), piece).distinct().toList();
              read.forEach(each -> each.checkRest(of.checkpoint().manifest().totalBytes()));
              try (Store.Donor donor =
                  store.openPartialDonor(read.stream().map(each -> each.folder).toList())) {
                return donor.bring(Maps.filterValues(piece.trees, lacking()::contains));
              }
            }));
    if (!arrival.complete()) {
      throw new MismatchException(
          "the files of " + of.checkpoint().holder() + " do not fit the change log");
    }
    Failpoints.reach("seed.part-arrived");
    return Done.DONE;
  }

  private void awaitPosition(long needed) {
    long seen = position;
    long seenAtNanos = scheduler.nanos();
    while (!stopped && position < needed) {
      scheduler.sleep(POLL);
      if (position != seen || position < 0) {
        seen = position;
        seenAtNanos = scheduler.nanos();
      } else if (Math.min(scheduler.nanos() - seenAtNanos, scheduler.nanos() - feedBuiltAtNanos)
          > FEED_PATIENCE.toNanos()) {
        throw new MismatchException("the feed does not reach position " + needed);
      }
    }
    if (stopped) {
      throw new CancellationException();
    }
  }
}
