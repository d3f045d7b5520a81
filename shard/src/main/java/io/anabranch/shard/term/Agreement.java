package io.anabranch.shard.term;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.History;
import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.IsLossAccepted;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.SharedHistory;
import io.anabranch.shard.state.SharedHistory.Comparison;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.PeerRequests.CommittedSwitch;
import io.anabranch.shard.term.PeerRequests.Compare;
import io.anabranch.shard.term.PeerRequests.Waive;
import io.anabranch.shard.term.PeerRequests.Witnessed;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shards of a cluster to one history.
 *
 * <p>Whatever a shard logs on another's word, it logs with a {@link Mark} of the other's log. If
 * every shard holds all the marks that the others have of it, the cluster is in a state that a
 * crash could have left, and ordinary recovery makes it whole. A shard can only lose a mark while
 * all its replicas are down, or by an override. So after such a start it compares itself with each
 * other shard, and shares no read or commit with one before it has. Whichever of the two lacks a
 * mark refuses that database, until a later comparison finds nothing lacking.
 *
 * <p>A swap may be logged on a gateway's word, which has no mark. So the shards compare their last
 * swaps too. One that has voted for the other's follows it, and one that has not lacks it.
 */
public final class Agreement {
  /** A shard that stays down holds up the work that it has no part in for this long. */
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration CONSENT_PATIENCE = Duration.ofSeconds(1);
  private static final Duration WHILE_LACKING = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);

  private final ShardTerm term;
  private ObjLongConsumer<DatabaseId> swapIfArmed = (_, _) -> {};
  private final Set<Integer> comparing = new HashSet<>();
  private List<Integer> others = List.of();

  /** Comparisons of earlier terms may have been made in another history. */
  private long sinceTerm;

  private volatile boolean justStarted;
  private volatile Map<DatabaseId, String> refusals = Map.of();

  Agreement(ShardTerm term) {
    this.term = term;
  }

  /**
   * Begins the comparisons that are due. After an ordinary election there are none.
   *
   * @param swapIfArmed proposes the swap of a switch that has committed
   */
  public void start(ObjLongConsumer<DatabaseId> swapIfArmed) {
    this.swapIfArmed = swapIfArmed;
    others =
        IntStream.range(0, term.shard().router().shardCount())
            .filter(shard -> shard != self())
            .boxed()
            .toList();
    sinceTerm = shared().comparisonWith(self()).term();
    if (history().startTerm() > sinceTerm && !others.isEmpty()) {
      sinceTerm = term.number();
      term.propose(new ShardCommand.Compared(self(), new Comparison(sinceTerm, List.of())));
      justStarted = true;
      term.schedule(WAIT_FOR_ALL, () -> justStarted = false);
    }
    readRefusals();
    term.later(this::tick);
  }

  /** Returns a mark that covers all that this leader has applied. */
  public Mark mark() {
    return history().latest();
  }

  /** Logs other shards' marks, ahead of whatever is proposed on their word. */
  public CompletableFuture<Done> witness(DatabaseId database, Map<Integer, Mark> marks) {
    return term.propose(new ShardCommand.Witness(database, ofOthers(marks)), true)
        .thenApply(_ -> Done.DONE);
  }

  /** Returns the marks of a commit's votes, for the entry that concludes it. */
  public ShardCommand.@Nullable Votes votes(Map<Integer, Mark> marks) {
    return marks.isEmpty() ? null : new ShardCommand.Votes(ofOthers(marks), self(), term.number());
  }

  /**
   * Returns whether work on a database that involves some shards may go ahead yet.
   *
   * @throws SqlException if this shard refuses the database
   */
  public boolean allows(DatabaseId database, List<Integer> involved) {
    String refusal = refusal(database);
    if (refusal != null && !waitsForAll()) {
      term.database(database);
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, refusal);
    }
    return isSettled(database, involved);
  }

  /** Returns whether a statement on this shard's part of production alone would. Any thread. */
  public boolean allowsProduction() {
    return !justStarted && refusal(DatabaseId.PRODUCTION) == null;
  }

  /** Like {@link #allows}, for work that waits out a refusal too. */
  public boolean isSettled(DatabaseId database, List<Integer> involved) {
    return !waitsForAll() && hasCompared(involved) && !refusals.containsKey(database);
  }

  /**
   * Throws unless the work {@linkplain #allows may go ahead}. Its sender tries again if it must
   * wait.
   */
  public void require(DatabaseId database, List<Integer> involved) {
    if (!allows(database, involved)) {
      throw notCompared();
    }
  }

  /** Like {@link #require}, for work of every shard. */
  public void requireAll(DatabaseId database) {
    require(database, others);
  }

  /** Throws while a shard that has just started still waits to hear from the others. */
  public void requireStarted() {
    if (waitsForAll()) {
      throw notCompared();
    }
  }

  /** Throws unless {@link #refusals} covers all that a shard knows of this one. */
  public void requireCompared(int shard) {
    if (!hasCompared(shard)) {
      throw notCompared();
    }
  }

  /** Returns why this shard does not serve a database, for each that it does not. Any thread. */
  public Map<DatabaseId, String> refusals() {
    return refusals;
  }

  /** Returns what the comparisons have found of production. */
  public Wholeness wholeness() {
    if (refusal(DatabaseId.PRODUCTION) != null) {
      return Wholeness.TORN;
    }
    return hasCompared(others) ? Wholeness.WHOLE : Wholeness.UNKNOWN;
  }

  /** Returns why this shard answers no statement on a database, if it does not. Any thread. */
  public @Nullable String refusal(DatabaseId database) {
    String embargo = term.shard().embargo();
    return embargo == null ? refusals.get(database) : embargo;
  }

  private void readRefusals() {
    var all = new LinkedHashMap<DatabaseId, String>();
    shared()
        .comparisons()
        .forEach((shard, found) -> {
          for (DatabaseId database : found.lacking()) {
            all.putIfAbsent(database, describe(database, shard));
          }
        });
    Maps.difference(all, refusals)
        .entriesOnlyOnLeft()
        .values()
        .forEach(reason -> LOG.error("Refusing statements: {}", reason));
    refusals = ImmutableMap.copyOf(all);
  }

  /** Answers only once this shard refuses what it lacks, since the caller then goes ahead. */
  public CompletableFuture<Witnessed> answer(Compare request) {
    return judge(request.from(), request.witnessed())
        .thenCompose(lacking -> note(request.from(), new Comparison(0, lacking)))
        .thenCompose(_ -> term.confirm())
        .thenApply(_ -> witnessed(request.from()));
  }

  public CompletableFuture<Done> waive(Waive request) {
    return term.propose(new ShardCommand.Waive(request.from(), request.databases()))
        .thenApply(_ -> Done.DONE);
  }

  /** Goes on with the comparisons that have yet to be made, or have found something lacking. */
  public void tick() {
    others.forEach(this::keepComparing);
  }

  private void keepComparing(int shard) {
    boolean agreed = hasCompared(shard) && shared().comparisonWith(shard).lacking().isEmpty();
    if (!agreed && comparing.add(shard)) {
      compare(shard)
          .thenCompose(_ -> term.after(WHILE_LACKING))
          .whenComplete((_, _) -> comparing.remove(shard));
    }
  }

  /** Compares with another shard now, whether or not that is due. */
  public CompletableFuture<Void> compare(int shard) {
    return term.call(shard, new Compare(self(), witnessed(shard)), PATIENCE)
        .thenCompose(witnessed -> judge(shard, witnessed))
        .thenCompose(lacking -> note(shard, new Comparison(term.number(), lacking)));
  }

  private Witnessed witnessed(int shard) {
    var swaps = new LinkedHashMap<DatabaseId, CommittedSwitch>();
    term.state()
        .switches()
        .forEach((id, switches) -> {
          Database database = term.shard().role().database(id);
          SwitchRecord armed = switches.armed();
          SwitchPlan last = switches.history().plan();
          if (database != null
              && armed != null
              && armed.outcome(armed.attempt()) == Outcome.COMMIT) {
            swaps.put(id, new CommittedSwitch(armed.switchId(), database.schema().version()));
          } else if (last != null) {
            swaps.put(id, new CommittedSwitch(switches.history().switchId(), last.fromVersion()));
          }
        });
    return new Witnessed(shared().marksOf(shard), swaps);
  }

  /** Follows the swaps that it can, and gives the databases in which something is lacking. */
  private CompletableFuture<List<DatabaseId>> judge(int shard, Witnessed witnessed) {
    witnessed.swaps().forEach((database, swap) -> swapIfArmed.accept(database, swap.switchId()));
    return term.settled().thenCompose(_ -> unlessAccepted(shard, lacking(witnessed)));
  }

  /** Gives what is still lacking once the other shard has forgotten a loss that is accepted. */
  private CompletableFuture<List<DatabaseId>> unlessAccepted(int shard, List<DatabaseId> lacking) {
    if (lacking.isEmpty()) {
      return CompletableFuture.completedFuture(lacking);
    }
    return term.onLoop(
            term.shard().router().tellReplicas(self(), new IsLossAccepted(), CONSENT_PATIENCE))
        .thenCompose(consents ->
            consents.isEmpty()
                ? CompletableFuture.completedFuture(lacking)
                : term.call(shard, new Waive(self(), lacking), PATIENCE).thenApply(_ -> List.of()));
  }

  private List<DatabaseId> lacking(Witnessed witnessed) {
    return List.copyOf(
        Sets.union(
            Maps.filterValues(witnessed.marks(), mark -> !history().holds(mark)).keySet(),
            Maps.filterEntries(witnessed.swaps(), swap -> lacks(swap.getKey(), swap.getValue()))
                .keySet()));
  }

  private boolean lacks(DatabaseId id, CommittedSwitch swap) {
    Database database = term.shard().role().database(id);
    return database != null
        && database.schema().version() <= swap.fromVersion()
        && term.state().switchOf(id, swap.switchId()).phase() != Phase.SWAPPED;
  }

  private CompletableFuture<Void> note(int shard, Comparison found) {
    boolean changed = !found.lacking().equals(shared().comparisonWith(shard).lacking());
    if (!changed && (hasCompared(shard) || found.term() < sinceTerm)) {
      return CompletableFuture.completedFuture(null);
    }
    return term.propose(new ShardCommand.Compared(shard, found)).thenRun(this::readRefusals);
  }

  private String describe(DatabaseId database, int witness) {
    String remedy =
        database.equals(DatabaseId.PRODUCTION)
            ? "put all shards back from one moment, or start one of its nodes with --accept-data-loss "
                + self()
            : "or drop the branch";
    return "shard %d has lost work that it shared with shard %d, as if it were put back from an older copy. Give it its latest data folders back, %s"
        .formatted(self(), witness, remedy);
  }

  private CallException notCompared() {
    return new CallException.NotDelivered(
        "it has started from its disks, and has yet to compare them with shards "
            + others.stream().filter(shard -> !hasCompared(shard)).toList());
  }

  private boolean waitsForAll() {
    justStarted = justStarted && !hasCompared(others);
    return justStarted;
  }

  private boolean hasCompared(List<Integer> shards) {
    return shards.stream().allMatch(this::hasCompared);
  }

  private boolean hasCompared(int shard) {
    return shard == self() || shared().comparisonWith(shard).term() >= sinceTerm;
  }

  private Map<Integer, Mark> ofOthers(Map<Integer, Mark> marks) {
    return ImmutableMap.copyOf(Maps.filterKeys(marks, shard -> shard != self()));
  }

  private int self() {
    return term.shard().shard();
  }

  private SharedHistory shared() {
    return term.state().shared();
  }

  private History history() {
    return term.shard().raft().history();
  }
}
