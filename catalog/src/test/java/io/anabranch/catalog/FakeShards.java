package io.anabranch.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.backup.BackupRequests;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.change.Footprint;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.Type;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.SqlUsers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One cluster of shards that hold no rows, follow the catalog's protocols, and note each breach of
 * them.
 */
final class FakeShards {
  static final int COUNT = 3;
  final List<String> breaches = new CopyOnWriteArrayList<>();
  final List<Shard> shards = new ArrayList<>();
  volatile boolean building;
  volatile boolean hasMisfit;
  volatile boolean draining;

  /** Makes shard 2 start its search for orphans again and again. */
  volatile boolean searchingAnew;

  final AtomicInteger newSearches = new AtomicInteger();
  final AtomicInteger postsOfUsers = new AtomicInteger();
  volatile boolean silent;
  final AtomicInteger askedToMakeWay = new AtomicInteger();
  volatile long rowsPerTable;

  /** A branch's schema cannot be computed from a version of production's before this one. */
  volatile long oldestAnchor;

  volatile long freeDiskBytes = Long.MAX_VALUE;
  final AtomicInteger armsToRefuse = new AtomicInteger();
  final AtomicInteger holdsToVoid = new AtomicInteger();
  final AtomicInteger listingsToCutShort = new AtomicInteger();
  final Set<DatabaseId> locked = ConcurrentHashMap.newKeySet();
  final Set<DatabaseId> opened = ConcurrentHashMap.newKeySet();
  final Set<DatabaseId> summarized = ConcurrentHashMap.newKeySet();
  private final Map<Long, Outcome> decisions = new HashMap<>();
  private final Scheduler scheduler;
  private final @Nullable FakeShards production;

  /** Takes production's shards if these are to be the branch cluster's. */
  FakeShards(
      MemoryNetwork network, Scheduler scheduler, NodeKind kind, @Nullable FakeShards production) {
    this.scheduler = scheduler;
    this.production = production;
    for (int number = 0; number < COUNT; number++) {
      shards.add(new Shard(number, network.join(new NodeId(kind + "-" + number), kind)));
    }
  }

  /** Has the first shard's node tell where it runs. */
  void runAt(String machine) {
    shards
        .getFirst()
        .transport
        .serve(
            Topology.NODE_GROUP,
            HealthRequests.ReadPlace.class,
            Set.of(NodeKind.CATALOG),
            (_, _) -> CompletableFuture.completedFuture(new HealthRequests.Place(machine)));
  }

  List<List<NodeId>> replicas() {
    return shards.stream().map(shard -> List.of(shard.transport.self())).toList();
  }

  void rebuildBy(IntFunction<BackupRequests.Report> reports) {
    shards.forEach(
        shard -> shard.serve(BackupRequests.Rebuild.class, _ -> reports.apply(shard.number)));
  }

  synchronized Set<Schema> schemas(DatabaseId database) {
    return shards.stream().map(shard -> shard.schema(database)).collect(Collectors.toSet());
  }

  synchronized boolean hasShadows() {
    return shards.stream()
        .flatMap(shard -> shard.switches.values().stream())
        .anyMatch(Change::isPending);
  }

  synchronized long switchCount() {
    return shards.stream().flatMap(shard -> shard.switches.keySet().stream()).distinct().count();
  }

  synchronized long pausedShards() {
    return shards.stream()
        .filter(shard ->
            shard.switches.values().stream().anyMatch(change -> change.phase == Phase.PAUSED))
        .count();
  }

  synchronized Set<DatabaseId> branches() {
    return shards.stream()
        .flatMap(shard -> shard.branches.keySet().stream())
        .collect(Collectors.toSet());
  }

  /** Returns the names under which any shard has a branch. */
  synchronized Set<String> names(DatabaseId branch) {
    return shards.stream().map(shard -> shard.names.get(branch)).collect(Collectors.toSet());
  }

  synchronized void setName(int shard, DatabaseId branch, String name) {
    shards.get(shard).names.put(branch, name);
  }

  synchronized void loseBranches() {
    shards.forEach(shard -> shard.branches.clear());
  }

  /** Gives a shard an older schema, and returns the one that it had. */
  synchronized Schema replaceSchema(int shard, Schema schema) {
    return shards.get(shard).schemas.put(DatabaseId.PRODUCTION, schema);
  }

  /** Gives every branch a later schema, as if its cut had been marked after a swap. */
  synchronized void startBranchesLate() {
    Schema later = Schema.EMPTY.withVersion(1_000);
    shards.forEach(shard -> shard.branches.keySet().forEach(id -> shard.schemas.put(id, later)));
  }

  /** Takes a shard's branches back to the schemas that they started with. */
  synchronized void loseEdits(int shard) {
    shards.get(shard).schemas.keySet().removeAll(shards.get(shard).branches.keySet());
  }

  /** Returns what takes the shards' users back to the present ones. */
  synchronized Runnable backUpUsers() {
    ShardRequests.Notice present = shards.getFirst().notice;
    return () -> {
      synchronized (this) {
        shards.forEach(shard -> shard.notice = present);
      }
    };
  }

  /** Returns what takes the shards' schemas and switches back to the present ones. */
  synchronized Runnable backUpSchemas() {
    List<Runnable> restores =
        shards.stream()
            .flatMap(shard ->
                Stream.of(backUp(shard.schemas), backUp(shard.switches), backUp(shard.lastSwaps)))
            .toList();
    return () -> {
      synchronized (this) {
        restores.forEach(Runnable::run);
      }
    };
  }

  private static <K, V> Runnable backUp(Map<K, V> map) {
    Map<K, V> present = Map.copyOf(map);
    return () -> {
      map.clear();
      map.putAll(present);
    };
  }

  /** Returns what gives the shards their present branches again. */
  synchronized Runnable backUpBranches() {
    Map<DatabaseId, BranchOnShard> present = Map.copyOf(shards.getFirst().branches);
    return () -> {
      synchronized (this) {
        shards.forEach(shard -> shard.branches.putAll(present));
      }
    };
  }

  /** Feeds every branch on one shard, as if it had never been told to pause them. */
  synchronized void losePauses(int shard) {
    shards.get(shard).branches.replaceAll((_, was) -> new BranchOnShard(was.cutId(), false));
  }

  synchronized boolean hasMirror() {
    return shards.stream().anyMatch(shard -> shard.mirror);
  }

  synchronized SqlUsers users() {
    return Wire.decode(SqlUsers.class, shards.getFirst().notice.content());
  }

  private static final class Change {
    SwitchPlan plan;
    Phase phase = Phase.UNKNOWN;
    long armedAttempt;
    long endedAttempt;

    boolean isPending() {
      return phase == Phase.READY || phase == Phase.PAUSED || phase == Phase.ARMED;
    }
  }

  private record BranchOnShard(long cutId, boolean paused) {}

  final class Shard {
    private final int number;
    private final Transport transport;
    private final Map<DatabaseId, Schema> schemas = new HashMap<>();
    private final Map<Long, Change> switches = new HashMap<>();
    private final Map<Long, Schema> markers = new ConcurrentHashMap<>();
    private final Map<DatabaseId, BranchOnShard> branches = new HashMap<>();
    private final Map<DatabaseId, Long> steps = new HashMap<>();
    private final Map<DatabaseId, Long> lastSwaps = new HashMap<>();
    private final Map<DatabaseId, String> names = new HashMap<>();

    private ShardRequests.Notice notice = ShardRequests.Notice.NONE;
    private boolean mirror;

    Shard(int number, Transport transport) {
      this.number = number;
      this.transport = transport;
      serve(ShardRequests.Locate.class, _ -> new ShardRequests.Standing(true, 1));
      serve(ShardRequests.ReadPosition.class, _ -> new ShardRequests.Position(0));
      serve(
          ShardRequests.PostNotice.class,
          post -> {
            postsOfUsers.addAndGet(number == 0 ? 1 : 0);
            return done(post.replaces(notice), () -> notice = post.notice());
          });
      serve(
          ShardRequests.ReadCatalogMarks.class,
          _ ->
              new ShardRequests.CatalogMarks(
                  schema(DatabaseId.PRODUCTION).version(),
                  notice.version(),
                  Stream.concat(switches.keySet().stream(), steps.values().stream())
                      .reduce(0L, Math::max),
                  Map.copyOf(Maps.filterKeys(names, branches::containsKey)),
                  Map.copyOf(lastSwaps),
                  Map.of(),
                  Set.copyOf(Sets.difference(branches.keySet(), locked))));
      serve(
          BranchRequests.Lock.class,
          lock -> {
            if (lock.locked()) {
              locked.add(lock.branch());
            } else {
              locked.remove(lock.branch());
            }
            return true;
          });
      serve(ShardRequests.ReadCounter.class, _ -> new ShardRequests.Leased(40_000));
      serve(ShardRequests.ReadMark.class, _ -> Mark.START);
      serve(ShardRequests.Witness.class, _ -> Done.DONE);
      serve(ShardRequests.ReadNotice.class, _ -> notice);
      serveSwitches();
      serveCuts();
      serveBranches();
    }

    private void serveSwitches() {
      serve(
          SwitchRequests.Measure.class,
          measure ->
              new SwitchRequests.Sizes(
                  schema(measure.database()).tables().stream()
                      .map(table ->
                          new SwitchRequests.TableSize(
                              table.id(), rowsPerTable, 100 * rowsPerTable))
                      .toList(),
                  freeDiskBytes,
                  2));
      serve(SwitchRequests.Watch.class, watch -> progress(change(watch.switchId())));
      serve(
          SwitchRequests.Begin.class,
          begin -> {
            Change change = change(begin.switchId());
            if (change.phase == Phase.UNKNOWN) {
              require(
                  begin.plan().overlap() == null
                      ? begin.plan().fromVersion() == schema(begin.database()).version()
                      : begin.plan().change().startsFrom(schema(begin.database())),
                  "a switch began from another version");
              if (production == null) {
                requireApart(begin);
              }
              change.plan = begin.plan();
              change.phase = Phase.READY;
            }
            return progress(change);
          });
      serve(
          SwitchRequests.Arm.class,
          arm -> {
            Change change = change(arm.switchId());
            if (change.phase == Phase.READY
                && arm.attempt() > change.endedAttempt
                && arm.schemaVersion() <= schema(arm.database()).version()
                && !hasMisfit
                && armsToRefuse.getAndDecrement() <= 0) {
              require(
                  production != null
                      || shards.stream().allMatch(shard -> shard.isArmedOnlyFor(arm)),
                  "two swaps at once");
              change.phase = Phase.ARMED;
              change.armedAttempt = arm.attempt();
            }
            return progress(change);
          });
      serve(
          SwitchRequests.Decide.class,
          decide ->
              decisions.computeIfAbsent(
                  decide.attempt(),
                  attempt -> {
                    require(
                        decide.proposed() == Outcome.ABORT
                            || shards.stream()
                                .allMatch(shard ->
                                    shard.change(decide.switchId()).armedAttempt == attempt),
                        "COMMIT without every vote");
                    return decide.proposed();
                  }));
      serve(
          SwitchRequests.Pause.class,
          pause -> {
            Change change = change(pause.switchId());
            if (change.phase == Phase.READY || change.phase == Phase.PAUSED) {
              change.phase = pause.paused() ? Phase.PAUSED : Phase.READY;
            }
            return progress(change);
          });
      serve(SwitchRequests.MakeWay.class, _ -> done(true, askedToMakeWay::incrementAndGet));
      serve(SwitchRequests.Finish.class, this::finish);
      serve(
          SwitchRequests.Cancel.class,
          cancel -> {
            Change change = change(cancel.switchId());
            require(
                change.phase != Phase.SWAPPED && change.phase != Phase.ARMED,
                "a cancel during an attempt or after the swap");
            change.phase = Phase.CANCELLED;
            return progress(change);
          });
    }

    private void requireApart(SwitchRequests.Begin begin) {
      switches.forEach((id, other) -> {
        if (other.isPending()) {
          require(
              id > begin.switchId() || begin.plan().earlier().contains(id),
              "a switch that does not know of an earlier one");
          require(
              !Footprint.of(other.plan.change()).overlaps(Footprint.of(begin.plan().change())),
              "two switches of one table or name");
        }
      });
    }

    private boolean isArmedOnlyFor(SwitchRequests.Arm arm) {
      return switches.entrySet().stream()
          .noneMatch(
              other -> other.getKey() != arm.switchId() && other.getValue().phase == Phase.ARMED);
    }

    private Progress finish(SwitchRequests.Finish finish) {
      Change change = change(finish.switchId());
      require(
          decisions.get(finish.attempt()) == finish.outcome(),
          "a finish that the decision record does not hold");
      change.endedAttempt = Math.max(change.endedAttempt, finish.attempt());
      if (change.phase == Phase.ARMED && change.armedAttempt == finish.attempt()) {
        change.phase = finish.outcome() == Outcome.COMMIT ? Phase.SWAPPED : Phase.READY;
        if (change.phase == Phase.SWAPPED) {
          lastSwaps.put(finish.database(), finish.switchId());
          schemas.put(finish.database(), change.plan.change().applyTo(schema(finish.database())));
        }
      }
      return progress(change);
    }

    private void serveCuts() {
      serve(
          CutRequests.Hold.class,
          _ ->
              new CutRequests.Held(
                  holdsToVoid.getAndDecrement() <= 0 && !(draining && number == 2)));
      serve(
          CutRequests.Mark.class,
          mark -> {
            require(!isArmed(), "a cut inside a swap");
            markers.putIfAbsent(mark.cutId(), schema(DatabaseId.PRODUCTION));
            return new CutRequests.Marked(true, mark.cutId());
          });
    }

    private boolean isArmed() {
      return shards.stream()
          .flatMap(shard -> shard.switches.values().stream())
          .anyMatch(change -> change.phase == Phase.ARMED);
    }

    private void serveBranches() {
      serve(
          BranchRequests.KeepMirror.class,
          keep -> {
            step(DatabaseId.PRODUCTION, keep.step(), () -> mirror = true);
            return mirrorReport();
          });
      serve(
          BranchRequests.ReleaseMirror.class,
          release ->
              step(DatabaseId.PRODUCTION, release.step(), () -> mirror = !branches.isEmpty()));
      serve(
          BranchRequests.CreateAt.class,
          create ->
              step(
                  create.branch(),
                  create.step(),
                  () -> {
                    schemas.remove(create.branch());
                    names.put(create.branch(), create.name());
                    branches.put(
                        create.branch(), new BranchOnShard(create.cutId(), create.paused()));
                  }));
      serve(
          BranchRequests.PauseAt.class,
          pause ->
              step(
                  pause.branch(),
                  pause.step(),
                  () -> branches.put(pause.branch(), new BranchOnShard(pause.cutId(), true))));
      serve(BranchRequests.Rename.class, rename -> done(true, () -> names.putAll(rename.names())));
      serve(BranchRequests.Open.class, open -> done(true, () -> opened.add(open.branch())));
      serve(
          BranchRequests.Resume.class,
          resume ->
              step(
                  resume.branch(),
                  resume.step(),
                  () ->
                      branches.computeIfPresent(
                          resume.branch(), (_, was) -> new BranchOnShard(was.cutId(), false))));
      serve(
          BranchRequests.Drop.class,
          drop -> step(drop.branch(), drop.step(), () -> branches.remove(drop.branch())));
      serve(
          OwnWriteRequests.Summarize.class,
          summarize -> {
            summarized.add(summarize.branch());
            report(summarize.branch());
            return new OwnWriteRequests.Summary(Map.of(), List.of(), Set.of(), null);
          });
      serve(
          BranchRequests.ListMisfits.class,
          _ -> {
            if (listingsToCutShort.getAndDecrement() > 0) {
              throw new SqlException(SqlState.SERIALIZATION_FAILURE, "closed during the read");
            }
            return Misfit.Listing.NONE;
          });
      serve(BranchRequests.SecureMirror.class, _ -> true);
      serve(BranchRequests.Await.class, await -> report(await.branch()));
      serve(
          BranchRequests.Inspect.class,
          _ ->
              new BranchRequests.ShardReport(
                  mirrorReport(), branches.keySet().stream().map(this::report).toList(), 0));
    }

    private BranchRequests.MirrorReport mirrorReport() {
      return new BranchRequests.MirrorReport(mirror && !building, 0, 0, 0, 0, null, null);
    }

    private BranchReport report(DatabaseId id) {
      BranchOnShard branch = branches.get(id);
      if (branch == null) {
        throw new SqlException(SqlState.INVALID_CATALOG_NAME, "no such branch");
      }
      Schema atCut = production.shards.get(number).markers.get(branch.cutId());
      if (atCut != null) {
        schemas.putIfAbsent(id, atCut);
      }
      Feeding feeding =
          atCut == null ? Feeding.AWAITING_CUT : branch.paused() ? Feeding.PAUSED : Feeding.LIVE;
      return new BranchReport(
          id,
          feeding,
          branch.cutId(),
          schema(id).version(),
          0,
          0,
          0,
          0,
          0,
          0,
          false,
          0,
          BranchRequests.Building.NONE,
          null);
    }

    private Done step(DatabaseId id, long step, Runnable action) {
      return done(
          step > steps.getOrDefault(id, 0L),
          () -> {
            steps.put(id, step);
            action.run();
          });
    }

    private Done done(boolean newer, Runnable action) {
      if (newer) {
        action.run();
      }
      return Done.DONE;
    }

    private Progress progress(Change change) {
      if ((draining || searchingAnew) && number == 2 && change.phase == Phase.READY) {
        if (searchingAnew) {
          newSearches.incrementAndGet();
        }
        return new Progress(
            Phase.VERIFYING,
            0,
            0,
            0,
            Misfit.Listing.NONE,
            0,
            0,
            null,
            draining ? SwitchRequests.Wait.LARGE_COMMIT : SwitchRequests.Wait.NEW_SEARCH);
      }
      if (change.phase == Phase.READY
          && change.plan.anchor() != null
          && change.plan.anchor().productionVersion() < oldestAnchor) {
        var refusal = new Misfit("", List.of(), SqlState.STATEMENT_TOO_COMPLEX, "too large");
        return new Progress(
            Phase.READY, 0, 0, 0, new Misfit.Listing(1, List.of(refusal)), 0, 0, null, null);
      }
      var misfit =
          new Misfit(
              "t",
              List.of(new Misfit.KeyPart("id", Type.of(Type.Kind.BIGINT), "7")),
              SqlState.NOT_NULL_VIOLATION,
              "column \"v\" contains null values");
      return new Progress(
          building && change.phase == Phase.READY ? Phase.BUILDING : change.phase,
          rowsPerTable,
          rowsPerTable,
          0,
          hasMisfit && number == 1 ? new Misfit.Listing(1, List.of(misfit)) : Misfit.Listing.NONE,
          change.phase == Phase.SWAPPED ? 100 + number : 0,
          0,
          null,
          building ? new SwitchRequests.Wait(number == 1 ? 0.25 : 0.5, "a replica") : null);
    }

    private Change change(long switchId) {
      return switches.computeIfAbsent(switchId, _ -> new Change());
    }

    private Schema schema(DatabaseId database) {
      return schemas.getOrDefault(database, Schema.EMPTY);
    }

    private void require(boolean holds, String breach) {
      if (!holds) {
        breaches.add(breach);
      }
    }

    private <R, Q extends Request<R>> void serve(Class<Q> type, Function<Q, R> handler) {
      transport.serve(
          number,
          type,
          Set.of(NodeKind.CATALOG),
          (_, request) ->
              scheduler
                  .after(Duration.ofMillis(1))
                  .thenApply(_ -> {
                    if (silent) {
                      throw new CallException.NotDelivered("it is down");
                    }
                    synchronized (FakeShards.this) {
                      return handler.apply(request);
                    }
                  }));
    }
  }
}
