package io.anabranch.branching.seed;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.files.FileTransfer;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's copy of the {@link LaterTables}, from up to two of production's replicas at once. Each
 * lender takes a piece that the other has not. When there is none, both work on one piece from its
 * two ends, until their files {@linkplain io.anabranch.store.sst.Layers meet}. So no speeds are
 * compared, and a lender that is slow or lost only sends less. It is for the copy's task.
 */
final class Borrowing {
  private static final Logger LOG = LoggerFactory.getLogger(Borrowing.class);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MOST_AT_WORK = 2;

  /** If so many checkpoints do not fit, only a new seed will. */
  private static final int MOST_MISMATCHES = 2;

  /** What it needs of the whole copy. */
  interface Copy {
    CompletableFuture<Void> fetch(NodeId source, Piece piece);

    /** Throws what a fetch has failed with, after deleting files that are of no use. */
    void conclude(NodeId source, Loan loan, Piece piece, CompletableFuture<Void> fetch);

    Priority priority();

    @Nullable Long secondsLeft();
  }

  private final MirrorState.Seed seed;
  private final Loan first;
  private final LaterTables later;
  private final Copy copy;
  private final Scheduler scheduler;
  private final SeedFiles files;
  private final Lenders lenders;
  private final SecondLender second;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Loan> left = new ArrayList<>();
  private @Nullable NodeId lastLost;
  private boolean begun;
  private int mismatches;

  Borrowing(MirrorState.Seed seed, Loan first, LaterTables later, SeedCopy.Means means, Copy copy) {
    this.seed = seed;
    this.first = first;
    this.later = later;
    this.copy = copy;
    scheduler = means.host().scheduler();
    files = means.files();
    lenders = means.lenders();
    second = new SecondLender(scheduler, lenders);
  }

  /** Returns the lender that has served longest. */
  NodeId lender() {
    return lanes.isEmpty() ? first.checkpoint().holder() : lanes.getFirst().lender();
  }

  /** Takes one short step, and returns false if no checkpoint will do any more. */
  boolean step() {
    if (!begun) {
      begin();
    }
    List.copyOf(lanes).forEach(this::review);
    lanes.stream().filter(Lane::isLost).toList().forEach(this::leave);
    second.take().ifPresent(checkpoint -> join(checkpoint, "seed.second-lender"));
    deleteLeft();
    if (lanes.isEmpty() && !replaceLender()) {
      return false;
    }
    lanes.forEach(this::landIfMet);
    List<Lane> atWork = atWork();
    lanes.stream().filter(lane -> !atWork.contains(lane)).forEach(Lane::rest);
    atWork.forEach(this::assign);
    seekSecondLender();
    CompletableFuture<Void> timer =
        scheduler.after(
            fetches(lanes.stream()).findAny().isPresent() ? POLL : SeedCopy.LANDING_POLL);
    scheduler.await(
        CompletableFuture.anyOf(
            Stream.concat(
                    Stream.of(timer),
                    fetches(lanes.stream()).map(fetch -> fetch.done().exceptionally(_ -> null)))
                .toArray(CompletableFuture<?>[]::new)));
    timer.cancel(false);
    return true;
  }

  private void begin() {
    Optional<FeedRequests.Checkpoint> recalled =
        scheduler.await(scheduler.offload(() -> files.recall(first.head().manifest.id())));
    begun = true;
    lanes.add(new Lane(first));
    recalled.ifPresent(checkpoint -> join(checkpoint, "seed.lender-recalled"));
    second.awaitRunUp(later.bytesLeft());
  }

  /** Leaves all but the checkpoint that the log names. */
  void end() {
    second.cancel();
    List<Lane> all = List.copyOf(lanes);
    all.forEach(Lane::rest);
    all.stream().filter(lane -> !isFirst(lane)).forEach(this::leave);
    deleteLeft();
    lanes.clear();
    begun = false;
  }

  /** Leaves a checkpoint whose files are damaged, or do not fit the log. */
  void spoil(Loan loan, boolean mismatch) {
    mismatches += mismatch ? 1 : 0;
    lanes.stream().filter(lane -> lane.loan.equals(loan)).forEach(Lane::spoil);
  }

  private boolean isFirst(Lane lane) {
    return lane.loan.equals(first);
  }

  private static Stream<Lane.Fetch> fetches(Stream<Lane> of) {
    return of.map(Lane::fetch).filter(Objects::nonNull);
  }

  private void review(Lane lane) {
    Lane.Fetch ended = lane.fetch();
    if (ended == null || !ended.done().isDone()) {
      return;
    }
    lane.rest();
    try {
      copy.conclude(lane.lender(), lane.loan, ended.piece(), ended.done());
    } catch (CallException | FileTransfer.SourceGoneException e) {
      lane.failed(ended);
      throw e;
    } catch (UncheckedIOException e) {
      makeRoom();
      throw e;
    }
    boolean hadHead = lane.hasHead();
    lane.succeeded(ended);
    if (hadHead && later.awaits(ended.piece())) {
      Failpoints.reach("seed.part-copied");
      later.land(lane.loan, ended.piece(), lane.lender());
    }
  }

  /** The disk may have room for one lender's files, and not for two's. */
  private void makeRoom() {
    lanes.stream().skip(1).toList().forEach(this::leave);
    if (lanes.stream().noneMatch(this::isFirst)) {
      first.pieces().forEach(files::deletePartial);
    }
  }

  private boolean replaceLender() {
    FeedRequests.Checkpoint next = lenders.leaseCheckpoint(lastLost);
    second.awaitRunUp(later.bytesLeft());
    return join(next, "seed.lender-replaced");
  }

  /** Returns whether the checkpoint has every table that is still to come, or else releases it. */
  private boolean join(FeedRequests.Checkpoint checkpoint, String failpoint) {
    Loan loan = Loan.later(seed, files, checkpoint);
    if (mismatches >= MOST_MISMATCHES || !loan.covers(later.lacking())) {
      lenders.release(checkpoint);
      return false;
    }
    // It takes the place of one that fails, so that the disk holds no third copy.
    lanes.stream().filter(lane -> !isFirst(lane) && lane.isFailing()).toList().forEach(this::leave);
    lanes.add(new Lane(loan));
    lanesChanged();
    LOG.info(
        "The rest of the seed comes from {}, which lends position {}",
        lanes.stream().map(lane -> lane.lender().name()).collect(Collectors.joining(" and ")),
        checkpoint.tail().position());
    Failpoints.reach(failpoint);
    return true;
  }

  /** The first checkpoint's files stay: peers copy them, and a later one's may complete them. */
  private void leave(Lane lane) {
    lane.rest();
    lanes.remove(lane);
    lastLost = lane.lender();
    if (!isFirst(lane)) {
      left.add(lane.loan);
      deleteLeft();
      lenders.release(lane.loan.checkpoint());
      lanesChanged();
    }
  }

  /** A landing reads its own loan's pieces, which therefore outlast it. */
  private void deleteLeft() {
    List<Loan> unread = left.stream().filter(loan -> !later.isLanding(loan)).toList();
    unread.forEach(loan -> loan.pieces().forEach(files::delete));
    left.removeAll(unread);
  }

  private void lanesChanged() {
    List<Loan> loans =
        lanes.stream().filter(lane -> !isFirst(lane)).map(lane -> lane.loan).toList();
    later.useBesideTheFirst(loans);
    FeedRequests.Checkpoint longest = loans.isEmpty() ? null : loans.getFirst().checkpoint();
    scheduler.await(
        scheduler.offload(() -> {
          files.remember(first.head().manifest.id(), longest);
          return Done.DONE;
        }));
  }

  /**
   * A later checkpoint is of use only once the feed has reached it, which a pause may keep it from.
   * And writes feel a lender that has come to lead, so it rests while a follower can send.
   */
  private List<Lane> atWork() {
    boolean hasFirst = lanes.stream().anyMatch(this::isFirst);
    List<Lane> usable =
        lanes.stream()
            .filter(lane -> isFirst(lane) || !hasFirst || later.hasReached(lane.loan))
            .toList();
    List<Lane> followers = usable.stream().filter(lane -> !lenders.leads(lane.lender())).toList();
    return (followers.isEmpty() ? usable : followers).stream().limit(MOST_AT_WORK).toList();
  }

  private void seekSecondLender() {
    // Release 0.5.0 could misread a mix that reached it in a snapshot.
    if (VersionGate.allows(7)
        && fetches(lanes.stream()).findAny().isPresent()
        && copy.priority() == Priority.AWAITED
        && mismatches < MOST_MISMATCHES
        && lanes.stream().filter(lane -> !lenders.leads(lane.lender())).count() < MOST_AT_WORK) {
      Set<NodeId> others = lanes.stream().map(Lane::lender).collect(Collectors.toSet());
      second.want(others, copy.secondsLeft());
    }
  }

  private void assign(Lane lane) {
    Lane.Fetch present = lane.fetch();
    if (present != null && !lane.hasHead()) {
      return;
    }
    List<Piece> taken =
        fetches(lanes.stream().filter(other -> !other.equals(lane)))
            .map(Lane.Fetch::piece)
            .toList();
    Piece piece =
        later.next(lane.loan, present == null ? null : present.piece(), taken).orElse(null);
    if (present != null && present.piece().equals(piece)) {
      return;
    }
    lane.rest();
    if (piece != null && !lane.hasHead()) {
      lane.begin(lane.loan.head(), copy.fetch(lane.lender(), lane.loan.head()));
    } else if (piece != null) {
      Failpoints.reach("seed.part-begun");
      scheduler.await(
          scheduler.offload(() -> {
            piece.readLayers(lane.loan.head(), isFirst(lane));
            return Done.DONE;
          }));
      lane.begin(piece, copy.fetch(lane.lender(), piece));
    }
  }

  /** Takes in a piece under way, once the first checkpoint's files and a later one's have met. */
  private void landIfMet(Lane lane) {
    Lane.Fetch fetch = lane.fetch();
    if (fetch == null || !VersionGate.allows(7) || !later.awaits(fetch.piece())) {
      return;
    }
    lanes.stream()
        .filter(other -> !isFirst(other) && (isFirst(lane) || other.equals(lane)))
        .flatMap(other -> Meeting.of(first, other.loan, fetch.piece()).stream())
        .findFirst()
        .ifPresent(meeting -> {
          lanes.stream()
              .filter(
                  each -> fetches(Stream.of(each)).map(Lane.Fetch::piece).anyMatch(meeting::has))
              .forEach(Lane::rest);
          Failpoints.reach("seed.parts-met");
          later.land(meeting, files);
        });
  }
}
