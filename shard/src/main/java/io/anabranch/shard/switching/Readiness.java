package io.anabranch.shard.switching;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.SwitchRequests.Wait;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.switching.PeerProgress.Outlook;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a switch's shadows are from being ready: built here, built on the role's quorum, and
 * found the same there. Each leader finds that out for itself, which takes at most one log entry.
 *
 * <p>It is found out again after each swap of another switch. A replica that was late for that one
 * applies nothing until it has built, so it must not count for this one either. Otherwise two swaps
 * could leave the leader as the only replica that can serve.
 */
final class Readiness {

  private static final Duration BEFORE_GIVING_WAY = Duration.ofSeconds(10);
  private static final int MOST_HANDOVERS = 4;
  private static final Duration TIE_PAUSE = Duration.ofSeconds(2);

  /** What is known of one set of trees. The role may replace a switch's trees until it is armed. */
  private static final class Shadows {
    final Set<TreeId> trees;
    final PeerProgress peers;
    final long schemaVersion;

    /** Null until the trees are complete here. */
    @Nullable CompletableFuture<Void> quorum;

    Phase phase = Phase.VERIFYING;
    int handovers;

    /** Gives what is wrong with the trees' files, if anything. Null until they are complete. */
    @Nullable CompletableFuture<Optional<String>> damage;

    Shadows(Set<TreeId> trees, PeerProgress peers, long schemaVersion) {
      this.schemaVersion = schemaVersion;
      this.trees = trees;
      this.peers = peers;
    }
  }

  private final ShardTerm term;
  private final ReplicaSurvey survey;
  private final Runnable onChange;
  private final Map<SwitchKey, Shadows> known = new HashMap<>();
  private boolean givingWay;

  Readiness(ShardTerm term, ReplicaSurvey survey, Runnable onChange) {
    this.term = term;
    this.survey = survey;
    this.onChange = onChange;
  }

  /** Returns the phase of an active switch that is not armed, and starts what is due. */
  Phase phase(SwitchKey key) {
    Database database = term.database(key.database());
    Store store = term.shard().store();
    if (!database.switchPlanned()) {
      return database.standstill() == null ? Phase.BUILDING : Phase.FAILED;
    }
    Set<TreeId> trees = database.switchTrees(plan(key));
    if (!Trees.complete(store, trees)) {
      return Trees.failure(store, trees).isPresent()
          ? afterFailure(key, shadows(key, trees))
          : Phase.BUILDING;
    }
    Shadows shadows = shadows(key, trees);
    if (shadows.quorum == null && startsEmpty(plan(key), trees)) {
      Failpoints.reach("switch.built");
      shadows.quorum = CompletableFuture.completedFuture(null);
      ready(shadows);
    } else if (shadows.quorum == null) {
      verify(key, shadows);
    }
    return shadows.phase;
  }

  /**
   * One bad disk fails nothing, since the lead goes to a replica that can build. Raft moves it only
   * to one that is as quick, so after a while this leader gives way to any. If none takes over, the
   * switch fails.
   */
  private Phase afterFailure(SwitchKey key, Shadows shadows) {
    if (!shadows.peers.maySuffice(quorum()) || shadows.handovers >= MOST_HANDOVERS) {
      return Phase.FAILED;
    }
    if (!givingWay) {
      givingWay = true;
      term.schedule(
          BEFORE_GIVING_WAY,
          () -> {
            givingWay = false;
            if (known.containsKey(key)
                && Trees.failure(term.shard().store(), shadows.trees).isPresent()
                && shadows.peers.maySuffice(quorum())) {
              shadows.handovers++;
              var _ = term.shard().raft().handOver();
            }
          });
    }
    return Phase.BUILDING;
  }

  /**
   * Reports on an active switch.
   *
   * @param obstacle what it waits for, if the shadows are ready and the shard is not
   */
  Progress progress(SwitchKey key, Phase phase, @Nullable Wait obstacle, long longestBlockMicros) {
    Database database = term.database(key.database());
    Store store = term.shard().store();
    Set<TreeId> trees = database.switchPlanned() ? database.switchTrees(plan(key)) : Set.of();
    Outlook outlook;
    Phase shown = phase;
    if (obstacle != null) {
      outlook = new Outlook(TreeProgress.of(store, trees), obstacle);
    } else if (phase != Phase.BUILDING && phase != Phase.VERIFYING) {
      outlook = new Outlook(TreeProgress.of(store, trees), null);
    } else if (!database.switchPlanned()) {
      Wait awaited =
          store.absentTrees().isEmpty() ? new Wait(0, "the feed to catch up") : Wait.FIRST_COPY;
      outlook = new Outlook(TreeProgress.of(store, trees), awaited);
    } else if (trees.stream().anyMatch(store.absentTrees()::contains)) {
      outlook = new Outlook(TreeProgress.of(store, trees), Wait.FIRST_COPY);
    } else {
      outlook = shadows(key, trees).peers.look(quorum());
      shown = outlook.copied() ? Phase.VERIFYING : Phase.BUILDING;
    }
    String failure =
        phase == Phase.FAILED
            ? Trees.failure(store, trees)
                .or(() ->
                    Optional.ofNullable(database.switchPlanned() ? null : database.standstill()))
                .or(() -> damageOf(key))
                .orElse("the replicas of shard " + term.shard().shard() + " built different tables")
            : null;
    TreeProgress built = outlook.progress();
    return new Progress(
        shown,
        built.rowsCopied(),
        built.rowsTotal(),
        built.bytes(),
        Misfit.Listing.NONE,
        0,
        longestBlockMicros,
        failure,
        outlook.awaited());
  }

  /** Lists the misfits as of now. On a branch that may take a scan, so it runs off the loop. */
  CompletableFuture<Misfit.Listing> misfits(SwitchKey key) {
    Database database = term.database(key.database());
    SwitchPlan plan = plan(key);
    Snapshot snapshot = term.shard().store().snapshot();
    Failpoints.reach("switch.searching");
    return term.onLoop(
        term.shard()
            .scheduler()
            .offload(() -> {
              try (snapshot) {
                return unwantedRow(plan, database, snapshot)
                    .orElseGet(
                        () -> database.switchMisfits(plan, snapshot, Misfit.Listing.OF_A_SWITCH));
              }
            }));
  }

  /** Any row is a misfit in a table of production's that must be empty. */
  private static Optional<Misfit.Listing> unwantedRow(
      SwitchPlan plan, Database database, Snapshot snapshot) {
    for (Table table : database.schema().tables()) {
      if (plan.anchor() == null && plan.requiresEmpty(table.id())) {
        try (RowCursor rows = database.table(table.id(), snapshot).scan(KeyRange.ALL, false)) {
          if (rows.next()) {
            var misfit =
                new Misfit(
                    table.name(),
                    List.of(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the table holds rows");
            return Optional.of(new Misfit.Listing(1, List.of(misfit)));
          }
        }
      }
    }
    return Optional.empty();
  }

  void forget(Predicate<SwitchKey> gone) {
    for (SwitchKey key : known.keySet().stream().filter(gone).toList()) {
      Shadows dropped = known.remove(key);
      if (dropped != null && dropped.quorum != null) {
        dropped.quorum.cancel(false);
      }
      if (dropped != null && dropped.damage != null) {
        dropped.damage.cancel(false);
      }
    }
  }

  private SwitchPlan plan(SwitchKey key) {
    return term.state().switchOf(key.database(), key.id()).activePlan();
  }

  private BuildQuorum quorum() {
    return term.shard().role().switchQuorum();
  }

  private Shadows shadows(SwitchKey key, Set<TreeId> trees) {
    long version = term.database(key.database()).schema().version();
    Shadows shadows = known.get(key);
    boolean sameTrees = shadows != null && shadows.trees.equals(trees);
    if (shadows == null || !sameTrees || shadows.schemaVersion != version) {
      PeerProgress peers =
          shadows != null && sameTrees
              ? shadows.peers
              : new PeerProgress(term.shard(), survey, trees);
      var next = new Shadows(trees, peers, version);
      if (shadows != null && sameTrees) {
        next.damage = shadows.damage;
        shadows.damage = null;
      }
      forget(key::equals);
      shadows = next;
      known.put(key, shadows);
    }
    return shadows;
  }

  /**
   * Returns whether the trees are only those of new or empty tables. Each replica has such trees as
   * soon as it applies the switch's first entry, so none can be late, and none has built anything
   * to compare.
   */
  private boolean startsEmpty(SwitchPlan plan, Set<TreeId> trees) {
    return plan.anchor() == null
        && plan.change().tables().stream()
            .allMatch(
                table -> table instanceof TableChange.Created || plan.requiresEmpty(table.id()))
        && trees.stream().allMatch(tree -> term.shard().store().progress(tree).rowsTotal() == 0);
  }

  private static void ready(Shadows shadows) {
    shadows.phase = Phase.READY;
    Failpoints.reach("switch.ready");
  }

  /** Checks the files again, after a switch has stood for any length of time. */
  void resumed(SwitchKey key) {
    if (isOnlyCopy(key)) {
      forget(key::equals);
    }
  }

  /** With other replicas, a file that is found damaged after the swap is replaced from theirs. */
  private boolean isOnlyCopy(SwitchKey key) {
    return key.database().equals(DatabaseId.PRODUCTION) && term.shard().peers().isEmpty();
  }

  private CompletableFuture<Optional<String>> checkFiles(SwitchKey key, Set<TreeId> trees) {
    if (!isOnlyCopy(key) || trees.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var damage = new CompletableFuture<Optional<String>>();
    Runnable check = term.shard().store().fileCheck(trees, () -> !damage.isDone());
    term.onLoop(
            term.shard()
                .scheduler()
                .offload(() -> {
                  check.run();
                  return Optional.<String>empty();
                })
                .exceptionally(failure ->
                    Optional.of(
                        "their files cannot be read back: " + Futures.cause(failure).getMessage())))
        .thenAccept(damage::complete);
    return damage;
  }

  private Optional<String> damageOf(SwitchKey key) {
    return Optional.ofNullable(known.get(key))
        .map(shadows -> shadows.damage)
        .flatMap(damage -> damage.getNow(Optional.empty()));
  }

  private void verify(SwitchKey key, Shadows shadows) {
    Failpoints.reach("switch.built");
    CompletableFuture<Optional<String>> damage =
        Objects.requireNonNullElseGet(shadows.damage, () -> checkFiles(key, shadows.trees));
    shadows.damage = damage;
    CompletableFuture<Void> built = survey.awaitTrees(shadows.trees, quorum());
    shadows.quorum = built;
    Runnable again =
        () -> {
          shadows.quorum = null;
          onChange.run();
        };
    built
        .thenCompose(_ -> damage)
        .thenCompose(found ->
            found.isPresent()
                ? CompletableFuture.completedFuture(DigestComparison.Agreement.DISAGREED)
                : survey.compare(shadows.trees, quorum()))
        .thenAccept(agreement -> {
          switch (agreement) {
            case AGREED -> ready(shadows);
            case DISAGREED -> shadows.phase = Phase.FAILED;
            case TIED -> term.schedule(TIE_PAUSE, again);
            case TOO_FEW -> term.later(again);
          }
          onChange.run();
        });
  }
}
