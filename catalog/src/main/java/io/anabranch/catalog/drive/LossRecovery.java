package io.anabranch.catalog.drive;

import io.anabranch.base.SqlException;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.MisfitViews;
import io.anabranch.catalog.state.Redaction;
import io.anabranch.catalog.state.Term;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.CallException;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the catalog and production one schema again, once the operator has accepted that shards
 * have lost changes of it. A shard that is behind another repeats the changes from that one's
 * history. If all have lost a change, the catalog gives it up too.
 *
 * <p>Each step is one log entry or one shard's switch, and is found anew from the schemas, so any
 * later leader goes on with it.
 */
final class LossRecovery {
  private static final DatabaseId PRODUCTION = DatabaseId.PRODUCTION;
  private static final Duration CONSENT_PATIENCE = Duration.ofSeconds(1);

  /** A shard that could not make a change has built it, and is not asked again at once. */
  private static final Duration AFTER_FAILURE = Duration.ofMinutes(1);

  private final Term term;
  private final Shards shards;
  private volatile @Nullable String obstacle;

  LossRecovery(Leader leader) {
    this.term = leader.term();
    this.shards = leader.production().withPatience(Router.PATIENCE);
  }

  /** Returns what keeps it from going on although the loss is accepted. Any thread. */
  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  /** Takes the next step, and returns whether there was one. */
  boolean step() {
    try {
      return tryStep();
    } catch (CallException | SqlException e) {
      obstacle = e.getMessage();
      return false;
    }
  }

  private boolean tryStep() {
    CatalogState state = term.state();
    Schema recorded = state.production().current();
    List<Integer> accepted = all().filter(this::acceptsLoss).boxed().toList();
    obstacle = null;
    if (accepted.isEmpty()) {
      return false;
    }
    List<Schema> schemas = shards.askAll(new ShardRequests.ReadSchema(PRODUCTION));
    List<Integer> behind =
        all().filter(shard -> schemas.get(shard).version() < recorded.version()).boxed().toList();
    if (behind.isEmpty() || !accepted.containsAll(behind)) {
      return false;
    }
    if (state.switches().values().stream().anyMatch(it -> it.database().equals(PRODUCTION))) {
      obstacle = "a merge or revert is under way; cancel it";
      return false;
    }
    Comparator<Integer> byVersion = Comparator.comparingLong(shard -> schemas.get(shard).version());
    int oldest = all().boxed().min(byVersion).orElseThrow();
    int newest = all().boxed().max(byVersion).orElseThrow();
    Schema from = schemas.get(oldest);
    if (from.version() < schemas.get(newest).version()) {
      return switchAlone(
          oldest, from, shards.ask(newest, new ShardRequests.ReadChange(from.version())));
    }
    // No revert survives, so one more change frees what the shards keep for reverts.
    Schema next = Hidden.strip(from).withVersion(from.version() + 1);
    if (next.equals(recorded) && state.standsAtLoss()) {
      var kept = from.tables().stream().<TableChange>map(TableChange.Altered::none).toList();
      return switchAlone(oldest, from, new KeptMerge(new SchemaChange(kept)).finish());
    }
    return term.decide(draft -> goBack(draft, recorded, next));
  }

  private IntStream all() {
    return IntStream.range(0, shards.count());
  }

  private boolean acceptsLoss(int shard) {
    return !shards
        .askReplicas(shard, new ShardRequests.IsLossAccepted(), CONSENT_PATIENCE)
        .isEmpty();
  }

  private boolean goBack(Draft draft, Schema recorded, Schema next) {
    CatalogState state = draft.state();
    if (!state.branches().isEmpty()) {
      obstacle = "branches rest on the lost schema; drop every one";
      return false;
    }
    if (!state.queue(PRODUCTION).isEmpty() || !state.production().current().equals(recorded)) {
      return false;
    }
    state.windows().keySet().forEach(merge -> Keeping.close(draft, merge, Expiry.SYSTEM_USER));
    draft.add(new Edit.ReplaceProduction(next));
    draft.audit(
        Expiry.SYSTEM_USER,
        "schema.loss",
        CatalogState.PRODUCTION_NAME,
        "every shard has lost the changes after version " + (next.version() - 1));
    return true;
  }

  /** With one shard there is nothing to agree on, so no decision is recorded. */
  private boolean switchAlone(int shard, Schema from, SchemaChange change) {
    if (!change.startsFrom(from)) {
      obstacle = "shard %d has a schema that the others never had".formatted(shard);
      return false;
    }
    long id = term.decide(Draft::nextOrder);
    var plan = new SwitchPlan(from.version(), change, null);
    Progress progress = shards.ask(shard, new SwitchRequests.Begin(PRODUCTION, id, plan));
    long attempt = 0;
    while (term.isActive() && progress.misfits().count() == 0) {
      switch (progress.phase()) {
        case BUILDING, VERIFYING ->
            progress =
                shards.ask(shard, new SwitchRequests.Watch(PRODUCTION, id, Shards.POLL_MILLIS));
        case READY -> {
          attempt = term.decide(Draft::nextOrder);
          progress =
              shards.ask(shard, new SwitchRequests.Arm(PRODUCTION, id, attempt, from.version()));
        }
        case ARMED ->
            progress =
                shards.ask(
                    shard,
                    new SwitchRequests.Finish(
                        PRODUCTION, id, attempt, SwitchRequests.Outcome.COMMIT));
        case SWAPPED -> {
          return true;
        }
        case UNKNOWN, PAUSED, CANCELLED, FAILED -> {
          return giveUp(
              shard, id, progress.failure() == null ? "it was cancelled" : progress.failure());
        }
      }
    }
    return term.isActive() && giveUp(shard, id, describe(shard, progress.misfits()));
  }

  private static String describe(int shard, Misfit.Listing misfits) {
    String example =
        misfits.first().stream()
            .findFirst()
            .map(row ->
                Redaction.EXAMPLE
                    + "%s %s: %s".formatted(row.table(), MisfitViews.text(row.key()), row.reason()))
            .orElse("");
    return "%d of its rows do not fit. Mend them in the database %s_shard_%d; it tries again after a minute.%s"
        .formatted(misfits.count(), CatalogState.PRODUCTION_NAME, shard, example);
  }

  private boolean giveUp(int shard, long id, String reason) {
    shards.ask(shard, new SwitchRequests.Cancel(PRODUCTION, id));
    obstacle = "shard %d could not repeat a change: %s".formatted(shard, reason);
    term.awaitUntil(_ -> false, AFTER_FAILURE);
    return false;
  }
}
