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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of a seed that come after its adoption: which is next, from which checkpoint, and
 * their way into the store. Any checkpoint will do that the mirror has passed, so a leader can
 * borrow from several. It is for the copy's task, unless a method says otherwise.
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
  record Landing(Loan loan, Piece piece, NodeId source, CompletableFuture<Done> done) {}

  private record Rank(Table table, Demand.Level demand, long bytesLeft, Set<Piece> pieces) {}

  private final MirrorState.Seed seed;
  private final Store store;
  private final Scheduler scheduler;
  private final Demand demand;
  private final Loan first;
  private final Set<TreeId> absentAtAdoption;
  private final Deque<Landing> landings = new ArrayDeque<>();
  private volatile List<Loan> laterLoans = List.of();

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

  void useBesideTheFirst(List<Loan> loans) {
    laterLoans = loans;
  }

  boolean isInUse(Loan loan) {
    return loan.equals(first) || laterLoans.contains(loan);
  }

  /** Returns whether the feed has brought the mirror as far as a checkpoint. */
  boolean hasReached(Loan loan) {
    return position >= loan.checkpoint().tail().position();
  }

  /** Any thread. */
  Set<TreeId> lacking() {
    return position < 0 ? absentAtAdoption : store.absentTrees();
  }

  boolean isLanding(Loan loan) {
    return landings.stream().anyMatch(landing -> landing.loan().equals(loan));
  }

  /** Returns whether files that have come are being joined with the feed's changes. */
  boolean isJoining() {
    return !landings.isEmpty() && hasReached(landings.getFirst().loan());
  }

  boolean haveCome() {
    return lacking().isEmpty() && landings.isEmpty();
  }

  /** Returns about how much must still be sent. Any thread. */
  long bytesLeft() {
    Set<TreeId> lacking = lacking();
    return first.piecesWith(lacking).mapToLong(this::bytesLeft).sum();
  }

  private long bytesLeft(Piece piece) {
    return laterLoans.stream()
        .flatMap(loan -> loan.like(piece).stream())
        .mapToLong(piece::bytesLeftBeside)
        .min()
        .orElse(piece.bytesLeft());
  }

  /** Returns the tables that are still to come, in that order. Any thread. */
  List<String> names() {
    return ranks(first).map(rank -> rank.table().name()).toList();
  }

  /** Those in demand come first, and of equals the one that will be whole soonest. */
  private Stream<Rank> ranks(Loan loan) {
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

  /** Returns whether somebody has asked for a table that is still to come. */
  boolean isInDemand() {
    return ranks(first).anyMatch(rank -> rank.demand() != Demand.Level.UNASKED);
  }

  /** Returns whether a piece has a tree that neither is in the store nor on its way there. */
  boolean awaits(Piece piece) {
    return Sets.intersection(piece.ownTrees, lacking()).stream()
        .anyMatch(
            tree -> landings.stream().noneMatch(each -> each.piece().ownTrees.contains(tree)));
  }

  /**
   * Returns what to copy of a loan. Of the pieces that are most in demand, that is the first which
   * no other lender is sending, if there is one. Only demand breaks off the present piece.
   */
  Optional<Piece> next(Loan loan, @Nullable Piece present, List<Piece> taken) {
    List<Rank> ranks =
        ranks(loan).filter(rank -> rank.pieces().stream().anyMatch(this::awaits)).toList();
    Demand.Level highest = ranks.isEmpty() ? Demand.Level.UNASKED : ranks.getFirst().demand();
    if (highest == Demand.Level.UNASKED && present != null && awaits(present)) {
      return Optional.of(present);
    }
    return ranks.stream()
        .filter(rank -> rank.demand() == highest)
        .flatMap(rank ->
            rank.pieces().stream()
                .filter(this::awaits)
                .sorted(
                    Comparator.comparingLong(Piece::bytesLeft)
                        .thenComparing(piece -> piece.manifest.id())))
        .min(
            Comparator.comparing(
                piece -> taken.stream().anyMatch(other -> other.hasAny(piece.ownTrees))));
  }

  /** Starts to take in a whole piece, after those before it. */
  void land(Loan of, Piece piece, NodeId source) {
    land(of, piece, source, () -> takeIn(of, piece));
  }

  /** Does the same for two pieces that have met. If they do not fit, they are left as they were. */
  void land(Meeting meeting, SeedFiles files) {
    land(
        meeting.loan(),
        meeting.late(),
        meeting.loan().checkpoint().holder(),
        () -> takeIn(meeting, files));
  }

  private void land(Loan of, Piece piece, NodeId source, Runnable work) {
    CompletableFuture<Done> before =
        landings.isEmpty()
            ? CompletableFuture.completedFuture(Done.DONE)
            : landings.getLast().done();
    Supplier<Done> task =
        () -> {
          work.run();
          return Done.DONE;
        };
    landings.add(
        new Landing(
            of,
            piece,
            source,
            before
                .exceptionally(_ -> Done.DONE)
                .thenCompose(_ -> scheduler.spawn("seed-landing", task))));
  }

  /** Returns the oldest landing once, when it has ended. */
  Optional<Landing> takeEnded() {
    return !landings.isEmpty() && landings.getFirst().done().isDone()
        ? Optional.of(landings.removeFirst())
        : Optional.empty();
  }

  private void takeIn(Loan of, Piece piece) {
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
  }

  private void takeIn(Meeting meeting, SeedFiles files) {
    try {
      awaitPosition(meeting.loan().checkpoint().tail().position());
      long metAtNanos = scheduler.nanos();
      Store.Donor.Share early = shareOf(meeting.early(), files);
      Store.Donor.Share late = shareOf(meeting.late(), files);
      Store.Arrival arrival =
          scheduler.await(
              scheduler.offload(() -> {
                try (Store.Donor staged = recordsOf(first);
                    Store.Donor donor = recordsOf(meeting.loan())) {
                  return donor.bring(late, staged, early, meeting.mix());
                }
              }));
      long importedAtNanos = scheduler.nanos();
      if (!arrival.complete()) {
        throw new MismatchException("they do not fit together");
      }
      LOG.info(
          "Two lenders' files took {} ms to cut and import, and {} to join with the feed's changes",
          Duration.ofNanos(importedAtNanos - metAtNanos).toMillis(),
          Duration.ofNanos(scheduler.nanos() - importedAtNanos).toMillis());
    } catch (CancellationException e) {
      throw e;
    } catch (RuntimeException e) {
      // Whatever is wrong with either lender shows again when one has sent the whole table.
      LOG.info("A table must come from one lender, and not from two: {}", e.toString());
      meeting.late().keepUnmixed();
      return;
    }
    Failpoints.reach("seed.parts-mixed");
    Failpoints.reach("seed.part-arrived");
  }

  private Store.Donor.Share shareOf(Piece piece, SeedFiles files) {
    return new Store.Donor.Share(
        Map.copyOf(Maps.filterValues(piece.trees, lacking()::contains)),
        scheduler.await(files.wholeFiles(piece)));
  }

  private Store.Donor recordsOf(Loan loan) {
    loan.head().checkRest(loan.checkpoint().manifest().totalBytes());
    return store.openPartialDonor(List.of(loan.head().folder));
  }

  /** Deletes what has come of tables that have since arrived in other files. */
  void sweep(SeedFiles files) {
    Set<TreeId> lacking = lacking();
    Stream.concat(Stream.of(first), laterLoans.stream())
        .flatMap(loan -> loan.pieces().stream().skip(1))
        .filter(piece -> piece.isBegun() && piece.bytesLeft() > 0 && !piece.hasAny(lacking))
        .forEach(files::deletePartial);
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
