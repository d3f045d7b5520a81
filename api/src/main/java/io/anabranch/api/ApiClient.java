package io.anabranch.api;

import static io.anabranch.api.Messages.Empty.EMPTY;

import com.google.common.base.Stopwatch;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API in Java. Methods throw {@link ApiException}, and fail over between the catalog's
 * replicas. Commands return once they are durable; {@link #await} and {@link #awaitMerge} follow
 * them to the end.
 */
public final class ApiClient {
  private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(20);

  /** Work that has started outlives an outage, so those who follow it wait longer. */
  private static final Duration FOLLOWING_PATIENCE = Duration.ofMinutes(5);

  /** Outlasts an election on the branch cluster. */
  private static final Duration BRANCH_CLUSTER_PATIENCE = Duration.ofSeconds(10);

  private final CatalogConnection connection;
  private final Duration patience;

  /** Connects to any of the servers. Without a TLS context, https uses the JVM's trust store. */
  public ApiClient(List<URI> servers, String token, @Nullable SSLContext tls) {
    this(new CatalogConnection(servers, token, tls), DEFAULT_PATIENCE);
  }

  private ApiClient(CatalogConnection connection, Duration patience) {
    this.connection = connection;
    this.patience = patience;
  }

  /** Returns a client that tries for this long before it reports the catalog unavailable. */
  public ApiClient withPatience(Duration patience) {
    return new ApiClient(connection, patience);
  }

  public ClusterStatus status() {
    return call(Endpoint.STATUS, "");
  }

  public Messages.WriteLatency latency() {
    return call(Endpoint.LATENCY, "");
  }

  public Messages.DatabaseUrl url(String database) {
    return call(Endpoint.URL, database);
  }

  public Messages.DatabaseUrl migrationUrl(String branch, List<String> historyTables) {
    return call(Endpoint.MIGRATION_URL, branch, new Messages.Migrate(historyTables));
  }

  public BackfillPlan planBackfill(String sql) {
    return call(Endpoint.BACKFILL, "", new BackfillPlan.Request(sql, false));
  }

  public BackfillPlan planBackfillAgain(String sql) {
    return call(Endpoint.BACKFILL, "", new BackfillPlan.Request(sql, true));
  }

  public ImportStatus importStatus() {
    return call(Endpoint.IMPORT, "");
  }

  public void announceImport(ImportStatus.Step step, String source) {
    call(Endpoint.IMPORT_ANNOUNCE, "", new ImportStatus.Announcement(step, source));
  }

  public Messages.SchemaText schema(String database) {
    return call(Endpoint.SCHEMA, database);
  }

  public BranchList branches() {
    return call(Endpoint.BRANCHES, "");
  }

  public BranchStatus branchStatus(String branch) {
    return call(Endpoint.BRANCH, branch);
  }

  public Operation createBranch(String branch, boolean paused, @Nullable Duration expires) {
    return createBranch(branch, paused, expires, null);
  }

  public Operation createBranch(
      String branch, boolean paused, @Nullable Duration expires, @Nullable Instant at) {
    return createBranch(branch, paused, expires, at, false);
  }

  public Operation createBranch(
      String branch,
      boolean paused,
      @Nullable Duration expires,
      @Nullable Instant at,
      boolean unmasked) {
    return call(
        Endpoint.CREATE,
        branch,
        new Messages.CreateBranch(
            paused,
            expires == null ? null : expires.toSeconds(),
            at == null ? null : at.toString(),
            unmasked));
  }

  public Operation dropBranch(String branch) {
    return call(Endpoint.DROP, branch);
  }

  public Operation pauseBranch(String branch) {
    return call(Endpoint.PAUSE, branch);
  }

  public Operation resumeBranch(String branch) {
    return call(Endpoint.RESUME, branch);
  }

  public Operation lockBranch(String branch) {
    return call(Endpoint.LOCK, branch);
  }

  public Operation unlockBranch(String branch) {
    return call(Endpoint.UNLOCK, branch);
  }

  public Operation resetBranch(String branch) {
    return call(Endpoint.RESET, branch, new Messages.Reset(null));
  }

  public Operation resetTables(String branch, List<String> tables) {
    return call(Endpoint.RESET, branch, new Messages.Reset(tables));
  }

  public Operation rebaseBranch(String branch) {
    return call(Endpoint.REBASE, branch);
  }

  public Misfits misfits(String branch) {
    return call(Endpoint.MISFITS, branch);
  }

  public Diff diff(String branch) {
    return call(Endpoint.DIFF, branch);
  }

  public Backups.Status startBackup(String location, @Nullable Duration keep) {
    return call(
        Endpoint.BACKUP_START,
        "",
        new Backups.Start(location, keep == null ? null : keep.toSeconds()));
  }

  public Backups.Status backupStatus() {
    return call(Endpoint.BACKUP, "");
  }

  public Backups.Status stopBackup() {
    return call(Endpoint.BACKUP_STOP, "");
  }

  /** Has every file of the backup read, and returns what that found. */
  public Backups.Check verifyBackup(Consumer<Backups.Check> progress) {
    Backups.Check check = call(Endpoint.BACKUP_VERIFY, "");
    while (!check.finished()) {
      progress.accept(check);
      check =
          connection.send(
              Endpoint.BACKUP_CHECK, Long.toString(check.id()), EMPTY, newId(), FOLLOWING_PATIENCE);
    }
    return check;
  }

  /** Starts a restore, follows it to its end, and throws its problem if it has one. */
  public Backups.Restoring restore(Backups.Restore request, Consumer<Backups.Restoring> progress) {
    Backups.Restoring restoring = call(Endpoint.RESTORE, "", request);
    while (!restoring.finished()) {
      progress.accept(restoring);
      restoring =
          connection.send(
              Endpoint.RESTORING,
              Long.toString(restoring.id()),
              EMPTY,
              newId(),
              FOLLOWING_PATIENCE);
    }
    if (restoring.problem() != null) {
      throw new ApiException(restoring.problem());
    }
    return restoring;
  }

  /** Follows an operation to its end, and throws its problem if it has one. */
  public Operation await(Operation started, Consumer<Operation> progress) {
    Operation operation = started;
    while (!operation.finished()) {
      operation =
          connection.send(Endpoint.OPERATION, started.id(), EMPTY, newId(), FOLLOWING_PATIENCE);
      if (!operation.finished()) {
        progress.accept(operation);
      }
    }
    if (operation.problem() != null) {
      throw new ApiException(operation.problem());
    }
    return operation;
  }

  /**
   * Returns once the branch holds all that production has acknowledged; REFUSED if it is not fed.
   */
  public Messages.Waited waitForBranch(String branch) {
    Messages.Waited waited = call(Endpoint.WAIT, branch, new Messages.WaitFor(null));
    while (!waited.reached()) {
      waited =
          connection.send(
              Endpoint.WAIT,
              branch,
              new Messages.WaitFor(waited.positions()),
              newId(),
              FOLLOWING_PATIENCE);
    }
    return waited;
  }

  /** Runs a verification to its end. A difference is in the result, and is not thrown. */
  public Verification verify(String branch, Consumer<Verification> progress) {
    String id = newId();
    Verification verification = connection.send(Endpoint.VERIFY, branch, EMPTY, id, patience);
    while (!verification.finished()) {
      progress.accept(verification);
      verification = connection.send(Endpoint.VERIFY, branch, EMPTY, id, FOLLOWING_PATIENCE);
    }
    return verification;
  }

  public MergeHistory merges() {
    return call(Endpoint.MERGES, "");
  }

  public Recordings recordings(String branch) {
    return call(Endpoint.RECORDINGS, branch);
  }

  public MergeStatus mergeStatus(String branch) {
    return call(Endpoint.MERGE, branch);
  }

  public MergeStatus requestMerge(String branch) {
    return requestMerge(branch, Messages.RequestMerge.CHECKED);
  }

  public MergeStatus requestMerge(String branch, Messages.RequestMerge request) {
    return call(Endpoint.MERGE_REQUEST, branch, request);
  }

  public MergeStatus approveMerge(String branch, @Nullable Long revision) {
    return call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(revision));
  }

  public MergeStatus applyMerge(String branch, boolean postponeSwap) {
    return applyMerge(branch, postponeSwap, null);
  }

  /** Applies a merge that can be reverted for so long after its swap, or for the default time. */
  public MergeStatus applyMerge(String branch, boolean postponeSwap, @Nullable Duration keep) {
    return call(
        Endpoint.MERGE_APPLY,
        branch,
        new Messages.Apply(postponeSwap, keep == null ? null : keep.toSeconds()));
  }

  public Operation revertMerge(String branch, Messages.Revert request) {
    return call(Endpoint.MERGE_REVERT, branch, request);
  }

  public Operation finishMerge(String branch) {
    return finishMerge(branch, Messages.Finish.LATEST);
  }

  public Operation finishMerge(String branch, Messages.Finish merge) {
    return call(Endpoint.MERGE_FINISH, branch, merge);
  }

  public MergeStatus swapMerge(String branch) {
    return call(Endpoint.MERGE_SWAP, branch, Messages.Target.LATEST);
  }

  public MergeStatus pauseMerge(String branch) {
    return call(Endpoint.MERGE_PAUSE, branch, Messages.Target.LATEST);
  }

  public MergeStatus resumeMerge(String branch) {
    return call(Endpoint.MERGE_RESUME, branch, Messages.Target.LATEST);
  }

  public MergeStatus cancelMerge(String branch) {
    return call(Endpoint.MERGE_CANCEL, branch, Messages.Target.LATEST);
  }

  /**
   * Follows a merge until it is settled, or has merged in production and is left waiting for the
   * branch cluster. A blocked or refused one is returned with its problem.
   */
  public MergeStatus awaitMerge(String branch, Consumer<MergeStatus> progress) {
    MergeStatus status = call(Endpoint.MERGE_WAIT, branch);
    Stopwatch stalled = Stopwatch.createStarted();
    while (!status.settled() && stalled.elapsed().compareTo(BRANCH_CLUSTER_PATIENCE) < 0) {
      progress.accept(status);
      status = connection.send(Endpoint.MERGE_WAIT, branch, EMPTY, newId(), FOLLOWING_PATIENCE);
      if (status.state() != MergeStatus.State.MERGED || status.stalled() == null) {
        stalled.reset().start();
      }
    }
    return status;
  }

  public Users.User me() {
    return call(Endpoint.ME, "");
  }

  public MaskList masks() {
    return call(Endpoint.MASKS, "");
  }

  /** Returns the masks that were set, once every branch has them or has been dropped. */
  public MaskList setMask(String table, String column, MaskList.Kind kind) {
    MaskList.Setting setting =
        call(Endpoint.MASK_SET, "", new MaskList.Request(table, column, kind));
    for (Operation operation : setting.operations()) {
      try {
        await(operation, _ -> {});
      } catch (ApiException e) {
        if (branches().branches().stream()
            .anyMatch(left -> left.name().equals(operation.branch()))) {
          throw e;
        }
      }
    }
    return new MaskList(setting.masks());
  }

  public Users users() {
    return call(Endpoint.USERS, "");
  }

  public Users.Token addUser(String user, List<Role> roles) {
    return call(Endpoint.USER_ADD, user, new Messages.Roles(roles));
  }

  public Users.User setRoles(String user, List<Role> roles) {
    return call(Endpoint.USER_ROLES, user, new Messages.Roles(roles));
  }

  public Users.Token replaceToken(String user) {
    return call(Endpoint.USER_TOKEN, user);
  }

  public void removeUser(String user) {
    call(Endpoint.USER_REMOVE, user);
  }

  public UpgradeStatus upgradeStatus() {
    return call(Endpoint.UPGRADE, "");
  }

  public UpgradeStatus finishUpgrade() {
    return call(Endpoint.UPGRADE_FINISH, "");
  }

  public MoveList applyConfig(String text) {
    return call(Endpoint.CONFIG_APPLY, "", new MoveList.Apply(text));
  }

  public MoveList moves() {
    return call(Endpoint.MOVES, "");
  }

  public AuditLog audit() {
    return call(Endpoint.AUDIT, "");
  }

  private <R> R call(Endpoint<Messages.Empty, R> endpoint, String name) {
    return call(endpoint, name, EMPTY);
  }

  private <Q, R> R call(Endpoint<Q, R> endpoint, String name, Q request) {
    return connection.send(endpoint, name, request, newId(), patience);
  }

  /** The id need only be unique, and SecureRandom is slow to start. */
  private static String newId() {
    var random = ThreadLocalRandom.current();
    return new UUID(random.nextLong(), System.currentTimeMillis()).toString();
  }
}
