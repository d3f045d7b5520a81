package io.anabranch.catalog.service;

import com.google.common.primitives.Longs;
import io.anabranch.api.ApiException;
import io.anabranch.api.Backups;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.store.Location;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.backup.BackupDuty;
import io.anabranch.catalog.backup.RestoreDriver;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.state.BackupState;
import io.anabranch.catalog.state.BackupState.Backup;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Restore;
import io.anabranch.catalog.state.User;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ShardLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Checks and logs the commands for backups and restores. */
record BackupCommands(Leader leader, BackupDuty duty, RestoreDriver restores) {
  private static final Duration DEFAULT_KEEP = Duration.ofDays(7);
  private static final Duration SHORTEST_KEEP = Duration.ofSeconds(5);
  private static final Duration LONGEST_KEEP = Duration.ofDays(35);
  private static final Duration REPORT_AFTER = Duration.ofSeconds(1);

  void addTo(Routes routes) {
    Set<Role> administrators = Set.of(Role.ADMINISTRATOR);
    routes.add(Endpoint.BACKUP, administrators, (_, _, _) -> duty.status());
    routes.add(
        Endpoint.BACKUP_START, administrators, (caller, _, request) -> start(caller, request));
    routes.add(Endpoint.BACKUP_STOP, administrators, (caller, _, _) -> stop(caller));
    routes.add(Endpoint.BACKUP_VERIFY, administrators, (caller, _, _) -> verify(caller));
    routes.add(Endpoint.BACKUP_CHECK, administrators, (_, id, _) -> check(number(id)));
    routes.add(
        Endpoint.RESTORE, administrators, (caller, _, request) -> follow(restore(caller, request)));
    routes.add(Endpoint.RESTORING, administrators, (_, id, _) -> follow(number(id)));
  }

  private Backups.Status start(Caller caller, Backups.Start request) {
    Location location = location(request.location());
    Optional<Duration> keep = Optional.ofNullable(request.keepSeconds()).map(BackupCommands::keep);
    if (caller.earlier(leader.term().state()).isPresent()) {
      return duty.status();
    }
    var id = new BackupId(location, leader.term().decide(draft -> ownerFor(draft, location)));
    try {
      Archive archive = Archive.at(location);
      // With a new label it would go on, and count on all that it had sent.
      if (runningAt(leader.term().state(), location).isPresent() && archive.findLabel().isEmpty()) {
        throw Guards.refused(
            "the running backup's files are gone from "
                + location
                + "; bring them back, or first run: anabranch backup stop");
      }
      archive.claim(id.owner(), leader.production().count());
    } catch (SqlException e) {
      throw e.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
          ? Guards.refused(e.getMessage())
          : e;
    }
    var places = duty.places();
    caller.once(
        leader.term(),
        draft -> {
          Optional<Backup> running = runningAt(draft.state(), location);
          var backup =
              new Backup(
                  running.map(Backup::number).orElseGet(draft::nextOrder),
                  id,
                  keep.or(() -> running.map(Backup::keep)).orElse(DEFAULT_KEEP),
                  BackupState.Stage.RUNNING,
                  places,
                  running.map(Backup::damage).orElse(null));
          draft.add(new Edit.PutBackups(draft.state().backups().with(backup)));
          audit(
              draft,
              caller,
              "backup.start",
              "%s, kept for %d s".formatted(location, backup.keep().toSeconds()));
          return 0;
        });
    return duty.status();
  }

  /** The owner is logged before it is written anywhere, so that a repeat knows its own label. */
  private static UUID ownerFor(Draft draft, Location location) {
    var _ = runningAt(draft.state(), location);
    BackupState known = draft.state().backups();
    if (known.owner() != null) {
      return known.owner();
    }
    UUID owner = UUID.randomUUID();
    draft.add(new Edit.PutBackups(new BackupState(owner, null, known.restore())));
    return owner;
  }

  /** Returns the backup that already runs to a location, or refuses if none may start there. */
  private static Optional<Backup> runningAt(CatalogState state, Location location) {
    Guards.requireNoRestore(state);
    Optional<Backup> running = state.backups().running();
    if (running.isPresent() && running.get().stage() == BackupState.Stage.STOPPING) {
      throw Guards.refused("the backup is being stopped; try again once it has");
    }
    if (running.isPresent() && !running.get().id().location().equals(location)) {
      throw stillRunning(running.get());
    }
    return running;
  }

  private static ApiException stillRunning(Backup backup) {
    return Guards.refused(
        "a backup to " + backup.id().location() + " is running; first run: anabranch backup stop");
  }

  private Backups.Status stop(Caller caller) {
    caller.once(
        leader.term(),
        draft -> {
          Backup backup = last(draft.state());
          if (backup.stage() == BackupState.Stage.RUNNING) {
            Backup stopping = backup.with(BackupState.Stage.STOPPING);
            draft.add(new Edit.PutBackups(draft.state().backups().with(stopping)));
            audit(draft, caller, "backup.stop", backup.id().location().toString());
          }
          return 0;
        });
    return duty.status();
  }

  private Backups.Check verify(Caller caller) {
    return check(
        caller.once(
            leader.term(),
            draft -> {
              audit(draft, caller, "backup.verify", last(draft.state()).id().location().toString());
              return draft.nextNumber();
            }));
  }

  private Backups.Check check(long id) {
    return duty.check(id, last(leader.term().state()));
  }

  private static Backup last(CatalogState state) {
    return Optional.ofNullable(state.backups().backup())
        .orElseThrow(() ->
            new ApiException(
                Kind.NOT_FOUND,
                "this cluster has no backup; start one with: anabranch backup start"));
  }

  /** Joins the restore that is under way, or takes its place if it is of something else. */
  private long restore(Caller caller, Backups.Restore request) {
    Location location = location(request.location());
    Instant wanted = request.at() == null ? null : Guards.time(request.at());
    // An earlier version cannot restore any time that is known to be abandoned.
    boolean abandoned = Boolean.TRUE.equals(request.abandoned()) && VersionGate.allows(7);
    return caller.once(
        leader.term(),
        draft -> {
          Optional<Restore> same =
              draft
                  .state()
                  .backups()
                  .restoring()
                  .filter(present ->
                      present.location().equals(location)
                          && Objects.equals(present.wanted(), wanted)
                          && present.takesAbandoned() == abandoned);
          if (same.isPresent()) {
            return same.get().id();
          }
          requireEmpty(draft.state());
          requireNoMove(draft.state());
          var restore =
              new Restore(
                  draft.nextNumber(),
                  caller.name(),
                  location,
                  wanted,
                  new Restore.Choosing(),
                  caller.user(),
                  abandoned ? true : null);
          draft.add(new Edit.PutBackups(draft.state().backups().with(restore)));
          audit(
              draft,
              caller,
              "restore.start",
              location
                  + (wanted == null ? "" : " at " + wanted)
                  + (abandoned ? ", even if abandoned" : ""));
          return restore.id();
        });
  }

  private static void requireEmpty(CatalogState state) {
    if (state.production().current().version() > 0
        || !state.branches().isEmpty()
        || !state.tasks().isEmpty()) {
      Restore last = state.backups().restore();
      throw Guards.refused(
          "only a new cluster can be restored into: one that has no branch, and has never had a table"
              + (last != null && last.stage() instanceof Restore.Finished(Instant time)
                  ? ". This one has been restored from %s, as of %s"
                      .formatted(last.location(), time)
                  : ""));
    }
    if (state.backups().running().isPresent()) {
      throw stillRunning(state.backups().running().get());
    }
  }

  /** A replica that moves leaves its rebuilt tables behind, so a shard could end up with none. */
  private static void requireNoMove(CatalogState state) {
    ClusterLayout layout = state.machines().layout();
    if (layout != null
        && layout.shardsOf(NodeKind.PRODUCTION_SHARD).stream().anyMatch(ShardLayout::isMoving)) {
      throw Guards.refused("production's replicas are being moved; try again once they have been");
    }
  }

  /**
   * Returns who asked for the restore that a call follows. Their token stays good for just that.
   */
  static Optional<User> follower(CatalogState state, ApiCall call) {
    return Optional.ofNullable(state.backups().restore())
        .filter(restore -> call.isTo(Endpoint.RESTORING, Long.toString(restore.id())))
        .map(Restore::requester);
  }

  private Backups.Restoring follow(long id) {
    Restore restore =
        leader
            .term()
            .awaitUntil(state -> state.backups().restoring().isEmpty(), REPORT_AFTER)
            .backups()
            .restore();
    if (restore == null || restore.id() != id) {
      throw new ApiException(
          Kind.NOT_FOUND, "there is no restore " + id + "; another may have taken its place");
    }
    String from = restore.location().toString();
    return switch (restore.stage()) {
      case Restore.Choosing _ ->
          new Backups.Restoring(id, from, null, false, "reading the backup", null);
      case Restore.Rebuilding stage ->
          new Backups.Restoring(
              id,
              from,
              stage.choice().point().time().toString(),
              false,
              restores.obstacle().orElse("rebuilding the tables"),
              null);
      case Restore.Opening stage ->
          new Backups.Restoring(
              id, from, stage.time().toString(), false, "opening the tables", null);
      case Restore.Finished(Instant time) ->
          new Backups.Restoring(id, from, time.toString(), true, null, null);
      case Restore.Failed(Failure failure) ->
          new Backups.Restoring(id, from, null, true, null, failure.toProblem());
    };
  }

  private long number(String text) {
    Long number = Longs.tryParse(text);
    if (number == null || number <= 0 || number > leader.term().state().lastNumber()) {
      throw new ApiException(Kind.NOT_FOUND, "no such id has been given out");
    }
    return number;
  }

  private static Location location(@Nullable String text) {
    try {
      return Location.parse(Objects.requireNonNullElse(text, ""));
    } catch (SqlException e) {
      throw new ApiException(Kind.BAD_REQUEST, e.getMessage());
    }
  }

  private static Duration keep(long seconds) {
    if (seconds < SHORTEST_KEEP.toSeconds() || seconds > LONGEST_KEEP.toSeconds()) {
      throw new ApiException(
          Kind.BAD_REQUEST,
          "a backup is kept for %d seconds to %d days"
              .formatted(SHORTEST_KEEP.toSeconds(), LONGEST_KEEP.toDays()));
    }
    return Duration.ofSeconds(seconds);
  }

  private static void audit(Draft draft, Caller caller, String action, String detail) {
    draft.audit(caller.name(), action, CatalogState.PRODUCTION_NAME, detail);
  }
}
