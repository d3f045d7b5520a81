package io.anabranch.catalog.backup;

import io.anabranch.api.AuditLog;
import io.anabranch.api.Problem;
import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.BackupRequests.Rebuilt;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.Label;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.archive.PatientReads;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.archive.TurnFiles;
import io.anabranch.backup.drive.Replicas;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.UserPublisher;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Restore;
import io.anabranch.catalog.state.SavedRecords;
import io.anabranch.catalog.state.User;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a {@link Restore} through its stages. Each can be repeated, so any later leader goes on.
 */
public final class RestoreDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreDriver.class);
  private static final Duration LONG_WAIT = Duration.ofMinutes(1);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** How often the store or its own disk may fail one replica. */
  private static final int MOST_FAILURES = 30;

  /** A replica that goes back in its log closes the store with which it began. */
  private static final Set<SqlState> PASSING =
      Set.of(SqlState.IO_ERROR, SqlState.SERIALIZATION_FAILURE);

  private final Leader leader;
  private final CatalogTerm term;
  private final Replicas replicas;
  private final User admin;
  private final PatientReads reads;
  private final Map<NodeId, String> silent = new ConcurrentHashMap<>();

  /** Takes the cluster's own administrator, whom no backup replaces. */
  public RestoreDriver(Leader leader, User admin) {
    this.leader = leader;
    this.term = leader.term();
    this.replicas = BackupDuty.replicasOf(leader);
    this.admin = admin;
    this.reads = new PatientReads(leader.scheduler(), term::confirm);
  }

  /** Waits a while for a restore, and takes it one stage on. */
  public void run() {
    term.awaitUntil(state -> state.backups().restoring().isPresent(), LONG_WAIT)
        .backups()
        .restoring()
        .ifPresent(this::step);
  }

  /** Returns a node that the restore waits for, and why. */
  public Optional<String> obstacle() {
    return silent.values().stream().findFirst();
  }

  private void step(Restore restore) {
    try {
      switch (restore.stage()) {
        case Restore.Choosing _ -> advance(restore, reads.read(() -> choose(restore)), _ -> {});
        case Restore.Rebuilding stage -> rebuildUnlessExpired(restore, stage);
        case Restore.Opening stage -> open(restore, stage);
        case Restore.Finished _, Restore.Failed _ -> {}
      }
    } catch (CallException | CancellationException _) {
      leader.scheduler().sleep(RETRY_PAUSE);
    } catch (RuntimeException e) {
      LOG.error("The restore from {} failed", restore.location(), e);
      if (restore.stage() instanceof Restore.Opening) {
        leader.scheduler().sleep(RETRY_PAUSE);
      } else {
        fail(restore, e);
      }
    } finally {
      silent.clear();
    }
  }

  private void fail(Restore restore, RuntimeException cause) {
    Failure failure =
        switch (cause) {
          case SqlException e when e.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE ->
              Failure.of(e).as(Problem.Kind.REFUSED);
          case SqlException e -> Failure.of(e);
          default ->
              new Failure(
                  Problem.Kind.FAILED,
                  SqlState.INTERNAL_ERROR,
                  "internal error; see the catalog leader's log");
        };
    advance(
        restore,
        new Restore.Failed(failure),
        draft -> audit(draft, restore, "restore.failed", failure.message()));
  }

  private Restore.Rebuilding choose(Restore restore) {
    Archive archive = Archive.at(restore.location());
    Label label = archive.label();
    if (label.shards() != leader.production().count()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the backup has %d shards, and this cluster has %d"
              .formatted(label.shards(), leader.production().count()));
    }
    Timeline timeline = Timeline.read(archive);
    Timeline.Choice choice =
        restore.wanted() == null ? timeline.latest() : timeline.at(restore.wanted());
    Index index = archive.index(choice.file());
    Optional.ofNullable(index.version()).ifPresent(this::requireVersion);
    if (!restore.takesAbandoned() && new TurnFiles(archive).isAbandoned(index)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s is of an abandoned history: the cluster that wrote the backup afterwards never had it. A copy of that cluster saved it, or the cluster itself before it was put back. Choose another time, or add --abandoned if you want those rows"
              .formatted(choice.point().time()));
    }
    return new Restore.Rebuilding(label.owner(), choice);
  }

  /** The backup's records and tables are taken as they are. */
  private void requireVersion(int version) {
    // A new catalog logs its version with its first user.
    CatalogState state = term.awaitUntil(now -> !now.users().isEmpty(), LONG_WAIT);
    int used = state.machines().versions().used();
    if (used < version) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the backup of that time has version %d, and this cluster writes %d; bring every node to a release that knows it, and run: anabranch upgrade finish"
              .formatted(version, used));
    }
  }

  /** The cluster that still writes the backup knows of no restore, and deletes what is too old. */
  private void rebuildUnlessExpired(Restore restore, Restore.Rebuilding stage) {
    Archive.damageIn(() -> rebuild(restore, stage))
        .ifPresent(damage -> {
          if (reads.read(() -> Archive.at(restore.location()).hasExpired(stage.choice().file()))) {
            throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "%s expired while it was being restored. Choose a later time, and first give the running backup a longer --keep"
                    .formatted(stage.choice().point().time()));
          }
          throw damage;
        });
  }

  private void rebuild(Restore restore, Restore.Rebuilding stage) {
    var backup = new BackupId(restore.location(), stage.owner());
    Archive archive = reads.read(() -> Archive.of(backup));
    IndexFile file = stage.choice().file();
    Index.Point point = stage.choice().point();
    SavedRecords records =
        Wire.decode(
            SavedRecords.class, reads.read(() -> archive.blob(Names.RECORDS, point.records())));
    Index.Counters counters =
        Wire.decode(
            Index.Counters.class, reads.read(() -> archive.blob(Names.RECORDS, point.counters())));
    List<Generation.Base> bases = reads.read(() -> archive.generation(file.generation())).bases();
    List<LogEnd> ends = reads.read(() -> archive.index(file)).saved();
    boolean checked = VersionGate.allows(7);
    Optional.ofNullable(records.schemaHeapBytes())
        .flatMap(leader.schemaLimit()::refusalOfRestored)
        .ifPresent(reason -> {
          throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, reason);
        });
    IntFunction<BackupRequests.Rebuild> orders =
        shard ->
            new BackupRequests.Rebuild(
                restore.id(),
                backup,
                file.run(),
                bases.get(shard),
                point.stamp(),
                point.positions().get(shard),
                checked ? ends.get(shard) : null);
    // A replica that was done early may have lost its disk since, and no peer gives it these
    // tables.
    var waited = new AtomicBoolean();
    List<Rebuilt> shards = rebuildAll(restore, orders, waited);
    while (waited.getAndSet(false)) {
      rebuildAll(restore, orders, waited);
    }
    Failpoints.reach("restore.rebuilt");
    Schema schema = shards.getFirst().schema();
    Map<Integer, Map<TableId, Long>> keyMarks = new HashMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      Map<TableId, Long> marks = shards.get(shard).keyMarks();
      if (marks != null) {
        keyMarks.put(shard, marks);
      }
    }
    term.skipNumbersThrough(point.lastNumber());
    advance(
        restore,
        new Restore.Opening(
            point.time(),
            schema,
            point.positions(),
            counters.byId(),
            keyMarks.isEmpty() ? null : keyMarks),
        draft -> take(draft, schema, records));
  }

  /** Returns what each shard made once every replica has, or throws the first failure of any. */
  private List<Rebuilt> rebuildAll(
      Restore restore, IntFunction<BackupRequests.Rebuild> orders, AtomicBoolean waited) {
    List<List<CompletableFuture<Rebuilt>>> shards =
        IntStream.range(0, leader.production().count())
            .mapToObj(shard ->
                replicas.members().apply(shard).stream()
                    .map(node ->
                        leader
                            .scheduler()
                            .spawnVirtual(
                                "restore",
                                () -> follow(restore, node, shard, orders.apply(shard), waited)))
                    .toList())
            .toList();
    List<CompletableFuture<Rebuilt>> all = shards.stream().flatMap(List::stream).toList();
    CompletableFuture<Void> over =
        CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new));
    all.forEach(one ->
        one.whenComplete(
            (_, failure) -> Optional.ofNullable(failure).ifPresent(over::completeExceptionally)));
    leader.scheduler().await(over);

    Schema schema = all.getFirst().resultNow().schema();
    for (int shard = 0; shard < shards.size(); shard++) {
      long entries = shards.get(shard).getFirst().resultNow().entries();
      if (!shards.get(shard).stream()
          .map(CompletableFuture::resultNow)
          .allMatch(made -> made.schema().equals(schema) && made.entries() == entries)) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "a replica of shard " + shard + " made other tables than the rest");
      }
    }
    return shards.stream().map(replicas -> replicas.getFirst().resultNow()).toList();
  }

  private Rebuilt follow(
      Restore restore, NodeId node, int shard, BackupRequests.Rebuild order, AtomicBoolean waited) {
    int failures = 0;
    while (isCurrent(term.state(), restore) && replicas.members().apply(shard).contains(node)) {
      try {
        BackupRequests.Report report = replicas.ask(node, shard, order);
        silent.remove(node);
        if (report instanceof Rebuilt rebuilt) {
          return rebuilt;
        }
      } catch (CallException | SqlException e) {
        if (e instanceof SqlException error
            && (!PASSING.contains(error.state()) || ++failures == MOST_FAILURES)) {
          throw new SqlException(error.state(), node + ": " + error.getMessage());
        }
        silent.put(node, "waiting for " + node + ": " + e.getMessage());
        leader.scheduler().sleep(RETRY_PAUSE);
      }
      waited.set(true);
    }
    throw new CancellationException();
  }

  private void take(Draft draft, Schema schema, SavedRecords records) {
    List<AuditLog.Entry> own = List.copyOf(draft.state().audit().values());
    draft.nextNumber();
    draft.add(new Edit.TakeRecords(Hidden.strip(schema), records));
    // This also gives the users a new version, so that the shards take them.
    draft.add(new Edit.PutUser(admin));
    long sequence = records.audit().isEmpty() ? 0 : records.audit().lastEntry().getKey();
    for (AuditLog.Entry entry : own) {
      draft.add(
          new Edit.Audit(
              new AuditLog.Entry(
                  ++sequence,
                  entry.time(),
                  entry.user(),
                  entry.action(),
                  entry.subject(),
                  entry.detail())));
    }
  }

  private void open(Restore restore, Restore.Opening stage) {
    Schema schema = stage.stored();
    leader.production().askAll(new MomentRequests.RaiseCounters(stage.counters()));
    Failpoints.reach("restore.opening");
    Map<Integer, Map<TableId, Long>> keyMarks =
        Objects.requireNonNullElse(stage.keyMarksByShard(), Map.of());
    leader
        .production()
        .askEach(shard ->
            new BackupRequests.TakeTables(
                restore.id(), schema, stage.positions().get(shard), keyMarks.get(shard)));
    UserPublisher.forBothClusters(leader).forEach(publisher -> publisher.publish(term.state()));
    advance(
        restore,
        new Restore.Finished(stage.time()),
        draft ->
            audit(draft, restore, "restore.finished", restore.location() + " at " + stage.time()));
  }

  /** Logs the next stage with some edits, unless another restore has taken this one's place. */
  private void advance(Restore restore, Restore.Stage next, Consumer<Draft> edits) {
    term.update(draft -> {
      if (isCurrent(draft.state(), restore)) {
        edits.accept(draft);
        draft.add(new Edit.PutBackups(draft.state().backups().with(restore.with(next))));
      }
    });
  }

  private static boolean isCurrent(CatalogState state, Restore restore) {
    return restore.equals(state.backups().restore());
  }

  private static void audit(Draft draft, Restore restore, String action, String detail) {
    draft.audit(restore.user(), action, CatalogState.PRODUCTION_NAME, detail);
  }
}
