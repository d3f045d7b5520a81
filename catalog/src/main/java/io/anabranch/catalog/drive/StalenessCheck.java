package io.anabranch.catalog.drive;

import com.google.common.collect.Comparators;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the catalog with the shards, since either may have been emptied or put back from older
 * copies. A catalog that meets an order of another history on production's shards must change
 * nothing. Production that is older than the catalog can take no change of schema.
 */
public final class StalenessCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StalenessCheck.class);

  /** The catalog must work while a shard is down, so it waits only this long. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A shard with many branches needs longer for its report, so later tries wait up to this. */
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(16);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** A restore of production starts no new term of the catalog, so the check is repeated. */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private static final Duration STRAY_PERIOD = Duration.ofSeconds(5);

  private final Leader leader;
  private final CatalogTerm term;
  private final BranchClusterCheck branchCluster;
  private final CompletableFuture<Done> firstLook = new CompletableFuture<>();
  private final CompletableFuture<Done> firstLookAtBranches = new CompletableFuture<>();
  private final CompletableFuture<Done> firstLookAtOrders = new CompletableFuture<>();
  private volatile boolean heardAny;
  private volatile boolean heardAll;
  private volatile boolean heardBranchCluster;
  private volatile @Nullable String olderCatalog;
  private volatile @Nullable String olderProduction;
  private volatile @Nullable String tornProduction;

  public StalenessCheck(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
    this.branchCluster = new BranchClusterCheck(leader);
  }

  /** Watches production until the term ends. */
  public void watchProduction() {
    while (true) {
      try {
        look();
      } finally {
        firstLook.complete(Done.DONE);
      }
      term.awaitUntil(_ -> false, heardAll ? PERIOD : RETRY_PAUSE);
    }
  }

  /** Returns whether every shard of production has answered in this term. Any thread. */
  public boolean heardAll() {
    return heardAll;
  }

  /** Any thread. */
  public boolean productionIsOlder() {
    return olderProduction != null;
  }

  /** Returns why a shard of production refuses statements, if one does. Any thread. */
  public Optional<String> productionsRefusal() {
    return Optional.ofNullable(tornProduction);
  }

  /** Learns what the catalog has forgotten of its branches. A restore starts a new term. */
  public void checkBranches() {
    untilDone(branchCluster::lookAtBranches, firstLookAtBranches);
    awaitEndOfTerm();
  }

  /** Watches the branch cluster for orders of another history, until the term ends. */
  public void checkBranchOrders() {
    untilDone(this::lookAtOrders, firstLookAtOrders);
    while (true) {
      term.awaitUntil(_ -> false, STRAY_PERIOD);
      lookAtOrders(PATIENCE);
    }
  }

  private boolean lookAtOrders(Duration patience) {
    boolean all =
        branchCluster.lookAtOrders(
            patience,
            () -> {
              leader.scheduler().await(firstLook);
              return mayAct();
            });
    if (all) {
      heardBranchCluster = true;
    }
    return all;
  }

  /**
   * A shard ignores an order below those that it has had, so none is given before all are known.
   */
  void requireBranchClusterHeard() {
    leader.scheduler().await(firstLookAtOrders);
    if (!heardBranchCluster) {
      throw new CallException.NotDelivered("a shard of the branch cluster does not answer");
    }
  }

  private void untilDone(Predicate<Duration> look, CompletableFuture<Done> first) {
    try {
      Duration patience = PATIENCE;
      while (!look.test(patience)) {
        patience = Comparators.min(patience.multipliedBy(2), LONGEST_PATIENCE);
        first.complete(Done.DONE);
        term.awaitUntil(_ -> false, RETRY_PAUSE);
      }
    } finally {
      first.complete(Done.DONE);
    }
  }

  /** Returns what has been found so far, without waiting. Any thread. */
  public Optional<String> problem() {
    return Optional.ofNullable(olderCatalog).or(() -> Optional.ofNullable(olderProduction));
  }

  /**
   * Returns why the catalog takes no commands, once the shards that are up have been asked.
   *
   * @throws CallException if no shard of production has answered yet
   */
  public Optional<String> awaitProblem() {
    leader.scheduler().await(firstLookAtBranches);
    leader.scheduler().await(firstLookAtOrders);
    requireHeard();
    return Optional.ofNullable(olderCatalog);
  }

  /** Returns why production's schema cannot change. It waits for nothing of the branch cluster. */
  public Optional<String> lookAgain() {
    leader.scheduler().await(firstLook);
    if (!heardAll || problem().isPresent()) {
      look();
    }
    requireHeard();
    return problem();
  }

  /** Returns only if the catalog may act. */
  public void awaitAllClear() {
    leader.scheduler().await(firstLook);
    while (!mayAct()) {
      term.awaitUntil(_ -> false, RETRY_PAUSE);
    }
  }

  private boolean mayAct() {
    return heardAny && olderCatalog == null;
  }

  /** An older catalog would confirm commands that are lost when its latest folders come back. */
  private void requireHeard() {
    leader.scheduler().await(firstLook);
    if (!heardAny) {
      throw new CallException.NotDelivered(
          "a new leader of the catalog waits for any shard of production, in case its own data is old");
    }
  }

  private void awaitEndOfTerm() {
    while (true) {
      term.awaitUntil(_ -> false, Duration.ofMinutes(1));
    }
  }

  private void look() {
    long recorded = term.state().production().current().version();
    List<CatalogMarks> shards = leader.production().askWhoever(new ReadCatalogMarks(), PATIENCE);
    // The state must cover every order that the shards had, also those of a later leader.
    term.confirm();
    CatalogState state = term.state();
    boolean all = shards.size() == leader.production().count();
    Optional<String> forgotten =
        shards.stream()
            .flatMap(marks -> forgotten(state, marks).stream())
            .findFirst()
            .map(
                "the catalog is older than production, which has had %s since. It changes nothing until its replicas have their latest data folders back"
                    ::formatted);
    if (forgotten.isPresent() && olderCatalog == null) {
      LOG.error("Refusing all changes: {}", forgotten.get());
    }
    if (forgotten.isPresent() || all) {
      olderCatalog = forgotten.orElse(null);
    }
    Optional<String> refusal =
        shards.stream().flatMap(marks -> marks.refusals().values().stream()).findFirst();
    if (refusal.isPresent() || all) {
      tornProduction = refusal.orElse(null);
    }
    long lowest = shards.stream().mapToLong(CatalogMarks::schemaVersion).min().orElse(recorded);
    if (lowest < recorded) {
      olderProduction =
          "production is older than the catalog: a shard's schema is at version %d, and not %d. The schema cannot change until that shard has its latest data folders back, or the catalog and all shards have copies of one moment. Failing that, restore a backup into a new cluster"
              .formatted(lowest, recorded);
    } else if (refusal.isPresent() || all) {
      olderProduction = refusal.orElse(null);
    }
    if (!shards.isEmpty()) {
      heardAny = true;
    }
    if (all) {
      heardAll = true;
    }
  }

  private static Optional<String> forgotten(CatalogState state, CatalogMarks marks) {
    if (marks.schemaVersion()
            > highestVersion(state, DatabaseId.PRODUCTION, state.production().current().version())
        || !marks.lastSwaps().values().stream().allMatch(state::gave)) {
      return Optional.of("schema changes");
    }
    if (!state.hadUsers(marks.noticeVersion())) {
      return Optional.of("changes of users");
    }
    return !state.gave(marks.highestNumber())
        ? Optional.of("commands for branches or merges")
        : Optional.empty();
  }

  /** The shards of an open attempt may have swapped already. */
  static long highestVersion(CatalogState state, DatabaseId database, long recorded) {
    return recorded + (state.attempting(database).isPresent() ? 1 : 0);
  }
}
