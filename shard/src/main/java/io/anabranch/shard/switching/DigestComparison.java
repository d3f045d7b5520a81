package io.anabranch.shard.switching;

import io.anabranch.base.Failpoints;
import io.anabranch.net.NodeId;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.TreeDigests.Digest;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Digests;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what the replicas noted of some trees at one log entry. A replica that a majority
 * contradicts is fetched anew. Any replica may run one, on its loop.
 */
public final class DigestComparison {
  private static final Logger LOG = LoggerFactory.getLogger(DigestComparison.class);

  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(2);
  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final int MOST_RETRIES = 12;

  /** They apply an entry a moment after their leader. */
  private static final Duration FOR_FOLLOWERS = Duration.ofSeconds(1);

  private static final String OUTVOTED = "its trees differ from those of a majority";

  /** How the replicas' trees compare. */
  enum Agreement {
    /** A majority has what this replica has. */
    AGREED,
    /** They differ, and a replica that is still building will break the tie. */
    TIED,
    DISAGREED,
    TOO_FEW
  }

  private final LocalShard shard;
  private final long index;
  private final Digest own;
  private final long deadlineNanos;
  private final List<NodeId> peers;
  private final int majority;
  private final Map<NodeId, Digest> noted = new LinkedHashMap<>();
  private final CompletableFuture<Agreement> result = new CompletableFuture<>();
  private int ended;
  private int answered;

  private DigestComparison(LocalShard shard, long index, Digest own, Duration patience) {
    this.shard = shard;
    this.index = index;
    this.own = own;
    deadlineNanos = shard.scheduler().nanos() + patience.toNanos();
    peers = shard.peers();
    majority = BuildQuorum.MAJORITY.of(peers.size() + 1);
  }

  /** Gives peers some time to reach the entry, and completes as soon as a majority agrees. */
  static CompletableFuture<Agreement> at(LocalShard shard, long index, Duration patience) {
    return shard
        .digests()
        .at(index)
        .thenComposeAsync(
            own ->
                own.map(digest -> new DigestComparison(shard, index, digest, patience).start())
                    .orElseGet(() -> CompletableFuture.completedFuture(Agreement.TOO_FEW)),
            shard.loop());
  }

  /**
   * Compares trees that this replica has just put to use. Every replica does, and a leader logs
   * what a majority has. So one that gets there late is judged even if its peers are silent by
   * then, or have lost their notes.
   *
   * @param leading gives this replica's term while it leads
   */
  public static void afterUse(LocalShard shard, long index, Supplier<Optional<ShardTerm>> leading) {
    if (!shard.peers().isEmpty()) {
      afterUse(shard, index, leading, MOST_RETRIES);
    }
  }

  private static void afterUse(
      LocalShard shard, long index, Supplier<Optional<ShardTerm>> leading, int retries) {
    at(shard, index, leading.get().isPresent() ? FOR_FOLLOWERS : Duration.ZERO)
        .thenAccept(agreement -> {
          Failpoints.reach("switch.compared");
          if (agreement == Agreement.AGREED) {
            leading.get().ifPresent(term -> log(term, index));
          } else if (retries > 0) {
            shard.loop().schedule(RETRY, () -> afterUse(shard, index, leading, retries - 1));
          }
        });
  }

  private static void log(ShardTerm term, long index) {
    term.shard()
        .digests()
        .at(index)
        .getNow(Optional.empty())
        .ifPresent(digest ->
            term.propose(new ShardCommand.Agreed(index, digest))
                .thenRun(() -> Failpoints.reach("switch.agreed")));
  }

  /** Compares this replica's note, if it has one, with the one that the log holds. */
  public static void against(LocalShard shard, ShardCommand.Agreed agreed) {
    var _ =
        shard
            .digests()
            .at(agreed.index())
            .thenAcceptAsync(
                own -> {
                  if (own.isPresent() && !own.get().equals(agreed.digest())) {
                    LOG.error(
                        "Shard {}: built {}, and the others {}",
                        shard.shard(),
                        own.get(),
                        agreed.digest());
                    shard.discard(OUTVOTED);
                  }
                },
                shard.loop());
  }

  private CompletableFuture<Agreement> start() {
    peers.forEach(peer -> ask(peer, LOOK_AGAIN));
    return result;
  }

  private void ask(NodeId peer, Duration pause) {
    shard
        .transport()
        .call(peer, shard.shard(), new PeerRequests.ReadDigests(index), CALL_TIMEOUT)
        .whenCompleteAsync(
            (answer, _) -> {
              if (answer != null
                  && !answer.applied()
                  && shard.scheduler().nanos() - deadlineNanos < 0) {
                shard.loop().schedule(pause, () -> ask(peer, ReplicaSurvey.longer(pause)));
              } else {
                heard(peer, answer);
              }
            },
            shard.loop());
  }

  private void heard(NodeId peer, @Nullable Digests answer) {
    if (answer != null) {
      answered++;
      if (answer.digest() != null) {
        noted.put(peer, answer.digest());
      }
    }
    boolean agreed = 1 + Collections.frequency(noted.values(), own) >= majority;
    if (agreed) {
      result.complete(Agreement.AGREED);
    }
    if (++ended == peers.size()) {
      result.complete(judge(agreed));
    }
  }

  private Agreement judge(boolean agreed) {
    if (noted.values().stream().allMatch(own::equals)) {
      return Agreement.TOO_FEW;
    }
    LOG.error(
        "Shard {}: the replicas built different trees: here {}, others {}",
        shard.shard(),
        own,
        noted);
    if (agreed) {
      noted.forEach((peer, digest) -> {
        if (!digest.equals(own)) {
          shard.transport().send(peer, shard.shard(), new PeerRequests.Discard(OUTVOTED));
        }
      });
      return Agreement.AGREED;
    }
    if (noted.values().stream()
        .anyMatch(digest -> Collections.frequency(noted.values(), digest) >= majority)) {
      shard.discard(OUTVOTED);
      return Agreement.TOO_FEW;
    }
    return answered > noted.size() ? Agreement.TIED : Agreement.DISAGREED;
  }
}
