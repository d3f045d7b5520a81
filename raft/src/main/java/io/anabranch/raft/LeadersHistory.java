package io.anabranch.raft;

import io.anabranch.net.CallException;
import io.anabranch.net.History;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.raft.log.Landmarks;
import io.anabranch.raft.log.Position;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from serving a caller that has seen more than the group now holds, as after a
 * restore or an override. Both make the term {@linkplain TermJumps jump}, so the landmarks show it.
 */
final class LeadersHistory implements History {
  private final LongFunction<CompletableFuture<Void>> readBarrier;
  private final Supplier<@Nullable NodeId> leader;
  private volatile Mark latest = Mark.START;

  /** As of this leader's first commit, or null unless it leads and has made one. */
  private volatile @Nullable Landmarks landmarks;

  LeadersHistory(
      LongFunction<CompletableFuture<Void>> readBarrier, Supplier<@Nullable NodeId> leader) {
    this.readBarrier = readBarrier;
    this.leader = leader;
  }

  /** Hears of a commit in the leader's own term, before it is applied. */
  void committed(long term, long index, Supplier<Landmarks> throughIndex) {
    var mark = new Mark(term, index);
    if (landmarks == null) {
      latest = mark;
      landmarks = throughIndex.get();
    } else if (mark.isAfter(latest)) {
      latest = mark;
    }
  }

  void stopLeading() {
    landmarks = null;
  }

  @Override
  public Mark latest() {
    return latest;
  }

  @Override
  public boolean holds(Mark mark) {
    Landmarks known = landmarks;
    return known != null && holds(mark, latest, known);
  }

  @Override
  public long startTerm() {
    Landmarks known = landmarks;
    List<Position> positions = known == null ? List.of() : known.positions();
    for (int i = positions.size() - 1; i > 0; i--) {
      Position before = positions.get(i - 1);
      Position after = positions.get(i);
      if (after.index() == before.index() + 1
          && TermJumps.jumpMayLieBetween(before.term(), after.term())) {
        return after.term();
      }
    }
    return 0;
  }

  @Override
  public Optional<CompletableFuture<CallException>> objection(Mark seen) {
    Landmarks known = landmarks;
    Mark own = latest;
    if (known == null) {
      return Optional.of(CompletableFuture.completedFuture(notLeader()));
    }
    if (holds(seen, own, known)) {
      return Optional.empty();
    }
    // A leader that has been deposed, and does not know yet, lacks later entries too.
    return Optional.of(
        readBarrier
            .apply(own.term())
            .handle((_, failure) ->
                failure == null
                    ? new CallException.HistoryLost("has lost writes that it had confirmed")
                    : notLeader()));
  }

  private static boolean holds(Mark seen, Mark own, Landmarks known) {
    return !seen.isAfter(own) && (seen.term() == own.term() || !known.contradict(at(seen)));
  }

  private CallException notLeader() {
    return new CallException.NotLeader(leader.get());
  }

  private static Landmarks at(Mark mark) {
    return new Landmarks(List.of(new Position(mark.term(), mark.index())));
  }
}
