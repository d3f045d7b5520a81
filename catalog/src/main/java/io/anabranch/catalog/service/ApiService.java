package io.anabranch.catalog.service;

import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import com.google.common.hash.Hashing;
import com.google.common.io.CountingOutputStream;
import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.backup.archive.LogCursor;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.backup.BackupDuty;
import io.anabranch.catalog.backup.RestoreDriver;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.StalenessCheck;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.moves.Healer;
import io.anabranch.catalog.moves.Layouts;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Redaction;
import io.anabranch.catalog.state.User;
import io.anabranch.net.CallException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The API without its HTTP: who may call what, and what answers. Its methods block. */
public final class ApiService {
  private static final Logger LOG = LoggerFactory.getLogger(ApiService.class);
  private static final Set<Role> ANYONE = EnumSet.allOf(Role.class);
  private static final Set<Role> DEVELOPERS = Set.of(Role.DEVELOPER);
  private static final Set<Role> APPROVERS = Set.of(Role.APPROVER);
  private static final Set<Role> REVIEWERS = EnumSet.of(Role.DEVELOPER, Role.APPROVER);
  private static final Set<Role> ADMINISTRATORS = Set.of(Role.ADMINISTRATOR);
  private final Nodes nodes;
  private final User admin;
  private final LogCursor.Opener savedLogs;
  private final Routes leaderless = new Routes();

  /** The endpoints that only the leader answers, for one term. */
  public final class Leading {
    private final CatalogTerm term;
    private final Routes routes = new Routes();
    private final Upgrades upgrades;
    private final BackupCommands backups;

    private Leading(
        Leader leader,
        Layouts layouts,
        Healer healer,
        HeapShares.Sizing sizing,
        StalenessCheck staleness) {
      term = leader.term();
      routes.add(
          Endpoint.URL,
          ANYONE,
          (caller, name, _) -> Databases.url(term.state(), nodes, caller, name));
      routes.add(
          Endpoint.MIGRATION_URL,
          DEVELOPERS,
          (caller, name, request) ->
              Databases.migrationUrl(term.state(), nodes, caller, name, request));
      routes.add(Endpoint.SCHEMA, ANYONE, (_, name, _) -> Databases.schema(term.state(), name));
      addBranches(routes, new BranchCommands(leader), new BranchReports(leader, staleness));
      addMerges(routes, new MergeCommands(leader), new MergeReports(leader));
      addReverts(routes, leader);
      backups =
          new BackupCommands(
              leader, new BackupDuty(leader, savedLogs), new RestoreDriver(leader, admin));
      backups.addTo(routes);
      routes.add(
          Endpoint.RECORDINGS,
          REVIEWERS,
          (_, name, _) -> new MergeReports(leader).recordings(name));
      routes.add(
          Endpoint.BACKFILL,
          Set.of(Role.APPLICATION),
          (caller, _, request) -> new BackfillPlanner(leader).plan(caller, request));
      var imports = new ImportCommands(leader);
      routes.add(Endpoint.IMPORT, ANYONE, (_, _, _) -> imports.status());
      routes.add(
          Endpoint.IMPORT_ANNOUNCE,
          ADMINISTRATORS,
          (caller, _, request) -> imports.announce(caller, request));
      addAccounts(routes, new Accounts(leader));
      var masks = new MaskCommands(leader, nodes);
      routes.add(Endpoint.MASKS, ANYONE, (_, _, _) -> masks.list());
      routes.add(
          Endpoint.MASK_SET, ADMINISTRATORS, (caller, _, request) -> masks.set(caller, request));
      var sessions = new SessionCommands(term, nodes);
      routes.add(Endpoint.SESSIONS, ANYONE, (caller, _, _) -> sessions.list(caller));
      routes.add(
          Endpoint.SESSION_STOP, ANYONE, (caller, _, request) -> sessions.stop(caller, request));
      var config = new ConfigCommands(leader, layouts, healer, sizing);
      routes.add(Endpoint.MOVES, ANYONE, (_, _, _) -> config.moves());
      routes.add(
          Endpoint.CONFIG_APPLY, ADMINISTRATORS, (caller, _, file) -> config.apply(caller, file));
      upgrades = new Upgrades(term, nodes);
      routes.add(Endpoint.UPGRADE, ANYONE, (_, _, _) -> upgrades.status());
      routes.add(
          Endpoint.UPGRADE_FINISH, ADMINISTRATORS, (caller, _, _) -> upgrades.finish(caller));
    }

    /** Returns the duties that carry out the commands for backups and restores. */
    public List<Runnable> backupDuties() {
      return List.of(backups.duty()::run, backups.restores()::run);
    }

    /** Logs the built-in administrator, whose token the operator may have replaced. */
    public void enrolAdmin() {
      term.update(draft -> {
        upgrades.open(draft);
        if (!admin.equals(draft.state().users().get(admin.name()))) {
          draft.add(new Edit.PutUser(admin));
        }
      });
    }

    /** Carries an upgrade through, until the term ends. */
    public void driveUpgrades() {
      upgrades.run();
    }

    /** Answers, or throws {@link CallException.NotLeader} if the term is over. */
    public ApiCall.Answer answer(ApiCall call) {
      term.confirm();
      return run(
          term::state,
          call,
          caller -> {
            if (!call.method().equals(Endpoint.Method.GET.name())) {
              caller.barEarlierAttempts(term);
            }
            return routes.answer(caller, call);
          });
    }
  }

  public ApiService(Nodes nodes, Token adminToken, LogCursor.Opener savedLogs) {
    this.nodes = nodes;
    this.savedLogs = savedLogs;
    this.admin = adminToken.toUser(Accounts.ADMIN, ADMINISTRATORS);
    leaderless.add(Endpoint.STATUS, ANYONE, (_, _, _) -> nodes.status());
    leaderless.add(Endpoint.LATENCY, ANYONE, (_, _, _) -> nodes.latency());
  }

  public Leading lead(
      Leader leader,
      Layouts layouts,
      Healer healer,
      HeapShares.Sizing sizing,
      StalenessCheck staleness) {
    return new Leading(leader, layouts, healer, sizing, staleness);
  }

  /** Answers the questions about health, which matter most when there is no leader. */
  public Optional<ApiCall.Answer> answerAlone(CatalogState local, ApiCall call) {
    return leaderless.serves(call)
        ? Optional.of(
            run(() -> local, call.withRoom(true), caller -> leaderless.answer(caller, call)))
        : Optional.empty();
  }

  private static void addBranches(Routes routes, BranchCommands commands, BranchReports reports) {
    routes.add(Endpoint.CREATE, DEVELOPERS, commands::create);
    routes.add(Endpoint.DROP, DEVELOPERS, (caller, name, _) -> commands.drop(caller, name));
    routes.add(Endpoint.PAUSE, REVIEWERS, (caller, name, _) -> commands.pause(caller, name));
    routes.add(Endpoint.RESUME, REVIEWERS, (caller, name, _) -> commands.resume(caller, name));
    routes.add(
        Endpoint.LOCK, DEVELOPERS, (caller, name, _) -> commands.setLock(caller, name, true));
    routes.add(
        Endpoint.UNLOCK, DEVELOPERS, (caller, name, _) -> commands.setLock(caller, name, false));
    routes.add(Endpoint.RESET, DEVELOPERS, commands::reset);
    routes.add(Endpoint.REBASE, REVIEWERS, (caller, name, _) -> commands.rebase(caller, name));
    routes.add(Endpoint.OPERATION, REVIEWERS, (_, id, _) -> commands.follow(id));
    routes.add(Endpoint.VERIFY, DEVELOPERS, (caller, name, _) -> reports.verify(caller, name));
    routes.add(Endpoint.WAIT, REVIEWERS, (_, name, request) -> reports.waitFor(name, request));
    routes.add(Endpoint.BRANCHES, REVIEWERS, (_, _, _) -> reports.list());
    routes.add(Endpoint.BRANCH, REVIEWERS, (_, name, _) -> reports.status(name));
    routes.add(Endpoint.MISFITS, REVIEWERS, (caller, name, _) -> reports.misfits(caller, name));
  }

  private static void addMerges(Routes routes, MergeCommands commands, MergeReports reports) {
    routes.add(Endpoint.DIFF, REVIEWERS, (_, name, _) -> reports.diff(name));
    routes.add(Endpoint.MERGES, REVIEWERS, (_, _, _) -> reports.history());
    routes.add(Endpoint.MERGE, REVIEWERS, (_, name, _) -> reports.review(name));
    routes.add(Endpoint.MERGE_WAIT, REVIEWERS, (_, name, _) -> reports.follow(name));
    routes.add(
        Endpoint.MERGE_REQUEST,
        DEVELOPERS,
        (caller, name, request) -> reports.status(commands.request(caller, name, request)));
    routes.add(
        Endpoint.MERGE_APPROVE,
        APPROVERS,
        (caller, name, request) ->
            reports.review(commands.approve(caller, name, request.revision())));
    routes.add(
        Endpoint.MERGE_APPLY,
        REVIEWERS,
        (caller, name, request) -> reports.status(commands.apply(caller, name, request)));
    routes.add(
        Endpoint.MERGE_SWAP,
        REVIEWERS,
        (caller, name, target) -> reports.status(commands.swap(caller, name, target.id())));
    routes.add(
        Endpoint.MERGE_PAUSE,
        REVIEWERS,
        (caller, name, target) -> reports.status(commands.pause(caller, name, target.id())));
    routes.add(
        Endpoint.MERGE_RESUME,
        REVIEWERS,
        (caller, name, target) -> reports.status(commands.resume(caller, name, target.id())));
    routes.add(
        Endpoint.MERGE_CANCEL,
        REVIEWERS,
        (caller, name, target) -> reports.status(commands.cancel(caller, name, target.id())));
  }

  private static void addReverts(Routes routes, Leader leader) {
    var commands = new RevertCommands(leader);
    var operations = new BranchCommands(leader);
    routes.add(
        Endpoint.MERGE_REVERT,
        REVIEWERS,
        (caller, name, request) -> {
          CatalogState before = leader.term().state();
          Operation revert = operations.follow(commands.revert(caller, name, request));
          return revert.with(new MergeReports(leader).ofRevert(before, revert.mergeId()));
        });
    routes.add(
        Endpoint.MERGE_FINISH,
        REVIEWERS,
        (caller, name, request) -> operations.follow(commands.finish(caller, name, request)));
  }

  private static void addAccounts(Routes routes, Accounts accounts) {
    routes.add(Endpoint.ME, ANYONE, (caller, _, _) -> Accounts.view(caller.user()));
    routes.add(
        Endpoint.USER_TOKEN, ANYONE, (caller, name, _) -> accounts.replaceToken(caller, name));
    routes.add(Endpoint.USERS, ADMINISTRATORS, (_, _, _) -> accounts.list());
    routes.add(Endpoint.USER_ADD, ADMINISTRATORS, accounts::add);
    routes.add(Endpoint.USER_ROLES, ADMINISTRATORS, accounts::setRoles);
    routes.add(
        Endpoint.USER_REMOVE, ADMINISTRATORS, (caller, name, _) -> accounts.remove(caller, name));
    routes.add(Endpoint.AUDIT, ADMINISTRATORS, (_, _, _) -> accounts.audit());
  }

  private ApiCall.Answer run(
      Supplier<CatalogState> state, ApiCall call, Function<Caller, Object> answer) {
    UnaryOperator<Object> shown = Redaction::of;
    try {
      Caller caller = authenticate(state.get(), call);
      // A mask may be set while a call waits.
      shown = value -> Redaction.forUser(caller.user(), state.get(), value);
      return write(call, shown.apply(answer.apply(caller)));
    } catch (RoomWanted wanted) {
      return wanted.answer();
    } catch (CallException.NotLeader deposed) {
      throw deposed;
    } catch (RuntimeException failure) {
      Problem problem = problemOf(call, failure);
      return new ApiCall.Answer(problem.kind().status(), Json.write(shown.apply(problem)));
    }
  }

  /** Measures first, so that a large answer is held once, and only when there is room for it. */
  private static ApiCall.Answer write(ApiCall call, Object value) {
    var counter = new CountingOutputStream(OutputStream.nullOutputStream());
    Json.write(value, counter);
    if (counter.getCount() > ApiCall.SMALL_BYTES && !call.hasRoom()) {
      return ApiCall.Answer.wanting(counter.getCount());
    }
    var json = new byte[Math.toIntExact(counter.getCount())];
    Json.write(value, new ByteBufferBackedOutputStream(ByteBuffer.wrap(json)));
    return new ApiCall.Answer(HttpURLConnection.HTTP_OK, Bytes.wrap(json), 0);
  }

  private static Problem problemOf(ApiCall call, RuntimeException failure) {
    return switch (failure) {
      case ApiException refusal -> refusal.problem();
      case Stopped stopped -> stopped.failure().toProblem();
      // A replica's data was closed under the question, and its successor will answer it.
      case SqlException error when error.state() == SqlState.SERIALIZATION_FAILURE ->
          new Problem(Kind.UNAVAILABLE, error.getMessage());
      case SqlException error -> Failure.of(error).toProblem();
      case CallException unreachable -> new Problem(Kind.UNAVAILABLE, unreachable.getMessage());
      default -> {
        LOG.error("{} failed", call, failure);
        yield new Problem(Kind.FAILED, "internal error; see the catalog leader's log");
      }
    };
  }

  /** Hashes are compared, so the time that it takes says nothing about a token. */
  private Caller authenticate(CatalogState state, ApiCall call) {
    var token = new Token(call.token());
    Bytes hash = token.hash();
    User user =
        Stream.concat(
                Stream.of(admin),
                state.users().values().stream().filter(other -> !other.name().equals(admin.name())))
            .filter(candidate -> candidate.tokenHash().equals(hash))
            .findFirst()
            .or(() ->
                BackupCommands.follower(state, call)
                    .filter(former -> former.tokenHash().equals(hash)))
            .orElseThrow(
                () -> new ApiException(Kind.UNAUTHENTICATED, "the token is missing or not valid"));
    Guards.requireName("request id", call.requestId());
    // A key that is used again for another command must not pass for a repeat of the first.
    String target = Hashing.crc32c().hashUnencodedChars(call.method() + call.path()).toString();
    return new Caller(
        user, token, call.requestId() + "." + target, call.attempt(), 0, call.hasRoom());
  }
}
