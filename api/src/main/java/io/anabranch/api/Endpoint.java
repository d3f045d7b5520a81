package io.anabranch.api;

import io.anabranch.api.Messages.Apply;
import io.anabranch.api.Messages.Approve;
import io.anabranch.api.Messages.CreateBranch;
import io.anabranch.api.Messages.DatabaseUrl;
import io.anabranch.api.Messages.Empty;
import io.anabranch.api.Messages.RequestMerge;
import io.anabranch.api.Messages.Roles;
import io.anabranch.api.Messages.SchemaText;
import io.anabranch.api.Messages.Target;
import io.anabranch.api.Messages.WaitFor;
import io.anabranch.api.Messages.Waited;
import io.anabranch.api.Messages.WriteLatency;

/**
 * One route of the HTTP API, shared by the client and the server.
 *
 * @param path under {@link #PREFIX}, with at most one {@code {name}}
 */
public record Endpoint<Q, R>(Method method, String path, Class<Q> request, Class<R> answer) {
  public static final String PREFIX = "/api/v1";

  /** The header that names a request, so that repeating it has no second effect. */
  public static final String REQUEST_ID = "Idempotency-Key";

  /** The header that numbers the copies of a request, so that one which arrives late is dropped. */
  public static final String ATTEMPT = "Idempotency-Attempt";

  /** The methods in use. */
  public enum Method {
    GET,
    POST,
    PUT,
    DELETE
  }

  public static final Endpoint<Empty, ClusterStatus> STATUS = get("/status", ClusterStatus.class);
  public static final Endpoint<Empty, WriteLatency> LATENCY = get("/latency", WriteLatency.class);
  public static final Endpoint<Empty, DatabaseUrl> URL =
      get("/databases/{name}/url", DatabaseUrl.class);
  public static final Endpoint<Messages.Migrate, DatabaseUrl> MIGRATION_URL =
      new Endpoint<>(
          Method.POST,
          "/databases/{name}/migration-url",
          Messages.Migrate.class,
          DatabaseUrl.class);
  public static final Endpoint<Empty, SchemaText> SCHEMA =
      get("/databases/{name}/schema", SchemaText.class);
  public static final Endpoint<Empty, Operation> OPERATION =
      get("/operations/{name}", Operation.class);

  public static final Endpoint<Empty, BranchList> BRANCHES = get("/branches", BranchList.class);
  public static final Endpoint<Empty, BranchStatus> BRANCH =
      get("/branches/{name}", BranchStatus.class);
  public static final Endpoint<CreateBranch, Operation> CREATE =
      new Endpoint<>(Method.POST, "/branches/{name}", CreateBranch.class, Operation.class);
  public static final Endpoint<Empty, Operation> DROP =
      new Endpoint<>(Method.DELETE, "/branches/{name}", Empty.class, Operation.class);
  public static final Endpoint<Empty, Operation> PAUSE =
      post("/branches/{name}/pause", Operation.class);
  public static final Endpoint<Empty, Operation> RESUME =
      post("/branches/{name}/resume", Operation.class);
  public static final Endpoint<Empty, Operation> LOCK =
      post("/branches/{name}/lock", Operation.class);
  public static final Endpoint<Empty, Operation> UNLOCK =
      post("/branches/{name}/unlock", Operation.class);
  public static final Endpoint<Messages.Reset, Operation> RESET =
      new Endpoint<>(Method.POST, "/branches/{name}/reset", Messages.Reset.class, Operation.class);
  public static final Endpoint<Empty, Operation> REBASE =
      post("/branches/{name}/rebase", Operation.class);
  public static final Endpoint<WaitFor, Waited> WAIT =
      new Endpoint<>(Method.POST, "/branches/{name}/wait", WaitFor.class, Waited.class);
  public static final Endpoint<Empty, Verification> VERIFY =
      post("/branches/{name}/verify", Verification.class);
  public static final Endpoint<Empty, Misfits> MISFITS =
      get("/branches/{name}/misfits", Misfits.class);
  public static final Endpoint<Empty, Diff> DIFF = get("/branches/{name}/diff", Diff.class);

  public static final Endpoint<Empty, MergeHistory> MERGES = get("/merges", MergeHistory.class);
  public static final Endpoint<Empty, MergeStatus> MERGE =
      get("/branches/{name}/merge", MergeStatus.class);
  public static final Endpoint<RequestMerge, MergeStatus> MERGE_REQUEST =
      new Endpoint<>(
          Method.POST, "/branches/{name}/merge/request", RequestMerge.class, MergeStatus.class);
  public static final Endpoint<Approve, MergeStatus> MERGE_APPROVE =
      new Endpoint<>(
          Method.POST, "/branches/{name}/merge/approve", Approve.class, MergeStatus.class);
  public static final Endpoint<Apply, MergeStatus> MERGE_APPLY =
      new Endpoint<>(Method.POST, "/branches/{name}/merge/apply", Apply.class, MergeStatus.class);
  public static final Endpoint<Target, MergeStatus> MERGE_SWAP = onMerge("swap", MergeStatus.class);
  public static final Endpoint<Target, MergeStatus> MERGE_PAUSE =
      onMerge("pause", MergeStatus.class);
  public static final Endpoint<Target, MergeStatus> MERGE_RESUME =
      onMerge("resume", MergeStatus.class);
  public static final Endpoint<Target, MergeStatus> MERGE_CANCEL =
      onMerge("cancel", MergeStatus.class);
  public static final Endpoint<Messages.Revert, Operation> MERGE_REVERT =
      new Endpoint<>(
          Method.POST, "/branches/{name}/merge/revert", Messages.Revert.class, Operation.class);
  public static final Endpoint<Messages.Finish, Operation> MERGE_FINISH =
      new Endpoint<>(
          Method.POST, "/branches/{name}/merge/finish", Messages.Finish.class, Operation.class);
  public static final Endpoint<Empty, MergeStatus> MERGE_WAIT =
      post("/branches/{name}/merge/wait", MergeStatus.class);

  public static final Endpoint<Empty, Recordings> RECORDINGS =
      get("/branches/{name}/recordings", Recordings.class);

  public static final Endpoint<BackfillPlan.Request, BackfillPlan> BACKFILL =
      new Endpoint<>(Method.POST, "/backfills", BackfillPlan.Request.class, BackfillPlan.class);

  public static final Endpoint<Empty, ImportStatus> IMPORT = get("/import", ImportStatus.class);
  public static final Endpoint<ImportStatus.Announcement, Empty> IMPORT_ANNOUNCE =
      new Endpoint<>(Method.POST, "/import", ImportStatus.Announcement.class, Empty.class);

  public static final Endpoint<Empty, MaskList> MASKS = get("/masks", MaskList.class);
  public static final Endpoint<MaskList.Request, MaskList.Setting> MASK_SET =
      new Endpoint<>(Method.POST, "/masks", MaskList.Request.class, MaskList.Setting.class);

  public static final Endpoint<Empty, Users.User> ME = get("/me", Users.User.class);
  public static final Endpoint<Empty, Users> USERS = get("/users", Users.class);
  public static final Endpoint<Roles, Users.Token> USER_ADD =
      new Endpoint<>(Method.POST, "/users/{name}", Roles.class, Users.Token.class);
  public static final Endpoint<Roles, Users.User> USER_ROLES =
      new Endpoint<>(Method.PUT, "/users/{name}/roles", Roles.class, Users.User.class);
  public static final Endpoint<Empty, Users.Token> USER_TOKEN =
      post("/users/{name}/token", Users.Token.class);
  public static final Endpoint<Empty, Empty> USER_REMOVE =
      new Endpoint<>(Method.DELETE, "/users/{name}", Empty.class, Empty.class);
  public static final Endpoint<Empty, UpgradeStatus> UPGRADE = get("/upgrade", UpgradeStatus.class);
  public static final Endpoint<Empty, UpgradeStatus> UPGRADE_FINISH =
      post("/upgrade/finish", UpgradeStatus.class);
  public static final Endpoint<Empty, Sessions> SESSIONS = get("/sessions", Sessions.class);
  public static final Endpoint<Sessions.Stop, Sessions> SESSION_STOP =
      new Endpoint<>(Method.POST, "/sessions/stop", Sessions.Stop.class, Sessions.class);
  public static final Endpoint<Empty, MoveList> MOVES = get("/config/moves", MoveList.class);
  public static final Endpoint<MoveList.Apply, MoveList> CONFIG_APPLY =
      new Endpoint<>(Method.POST, "/config/apply", MoveList.Apply.class, MoveList.class);
  public static final Endpoint<Empty, AuditLog> AUDIT = get("/audit", AuditLog.class);

  public static final Endpoint<Empty, Backups.Status> BACKUP = get("/backup", Backups.Status.class);
  public static final Endpoint<Backups.Start, Backups.Status> BACKUP_START =
      new Endpoint<>(Method.POST, "/backup/start", Backups.Start.class, Backups.Status.class);
  public static final Endpoint<Empty, Backups.Status> BACKUP_STOP =
      post("/backup/stop", Backups.Status.class);
  public static final Endpoint<Empty, Backups.Check> BACKUP_VERIFY =
      post("/backup/verify", Backups.Check.class);
  public static final Endpoint<Empty, Backups.Check> BACKUP_CHECK =
      get("/backup/verify/{name}", Backups.Check.class);
  public static final Endpoint<Backups.Restore, Backups.Restoring> RESTORE =
      new Endpoint<>(Method.POST, "/restore", Backups.Restore.class, Backups.Restoring.class);
  public static final Endpoint<Empty, Backups.Restoring> RESTORING =
      get("/restore/{name}", Backups.Restoring.class);

  private static <R> Endpoint<Empty, R> get(String path, Class<R> answer) {
    return new Endpoint<>(Method.GET, path, Empty.class, answer);
  }

  private static <R> Endpoint<Empty, R> post(String path, Class<R> answer) {
    return new Endpoint<>(Method.POST, path, Empty.class, answer);
  }

  private static <R> Endpoint<Target, R> onMerge(String verb, Class<R> answer) {
    return new Endpoint<>(Method.POST, "/branches/{name}/merge/" + verb, Target.class, answer);
  }
}
