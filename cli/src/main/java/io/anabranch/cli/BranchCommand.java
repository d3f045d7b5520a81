package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.Operation;
import io.anabranch.api.Verification;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The life of a branch. */
@Command(
    name = "branch",
    addMethodSubcommands = false,
    description = "Create, inspect and drop branches.")
final class BranchCommand extends Subcommand {
  record Dropped(String name, boolean dropped) {}

  @Command(
      name = "create",
      description = "Create a branch of production. Returns when it answers queries.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Letters, digits, _ and -.") String name,
      @Option(names = "--paused", description = "Hold it still from the start.") boolean paused,
      @Option(
              names = "--at",
              paramLabel = "TIME",
              description =
                  "Show production as it was then, paused and locked: 2027-01-08T14:03:10Z, or an age such as 10m.")
          @Nullable Instant at,
      @Option(
              names = "--expires",
              paramLabel = "DURATION",
              description = "Drop it after this long, such as 12h or 7d.")
          @Nullable Duration expires,
      @Option(
              names = "--unmasked",
              description = "Show real values, only to users who may read production.")
          boolean unmasked,
      @Option(names = "--no-wait", description = "Return at once.") boolean noWait) {
    ApiClient client = tool.client();
    Operation creation = client.createBranch(name, paused, expires, at, unmasked);
    if (!noWait) {
      follow(client, creation);
    }
    printState(client, name);
  }

  @Command(name = "list", description = "List the branches.")
  void list() {
    tool.print(
        tool.client().branches(),
        list ->
            Words.table(
                "BRANCH,STATE,OWNER,CREATED,EXPIRES,MERGE,LOCKED,UNMASKED,PROBLEM",
                list.branches(),
                branch ->
                    Arrays.asList(
                        branch.name(),
                        branch.state(),
                        branch.owner(),
                        branch.createdAt(),
                        branch.expiresAt(),
                        branch.merge(),
                        branch.locked() ? "locked" : null,
                        branch.unmasked() ? "unmasked" : null,
                        branch.problem())));
  }

  @Command(name = "drop", description = "Drop a branch and free its disk.")
  void drop(@Parameters(paramLabel = "NAME") String name) {
    ApiClient client = tool.client();
    follow(client, client.dropBranch(name));
    tool.print(new Dropped(name, true), _ -> "Dropped " + name + ".");
  }

  @Command(name = "status", description = "Show a branch's positions, lag and misfits.")
  void status(@Parameters(paramLabel = "NAME") String name) {
    tool.print(tool.client().branchStatus(name), Reports::branch);
  }

  @Command(
      name = "wait",
      description =
          "Wait until the branch has all that production has acknowledged. Exits 3 if it is not being fed.")
  void await(@Parameters(paramLabel = "NAME") String name) {
    tool.print(tool.client().waitForBranch(name), _ -> name + " has caught up.");
  }

  @Command(
      name = "pause",
      description = "Hold the branch still, at a point that splits no transaction.")
  void pause(@Parameters(paramLabel = "NAME") String name) {
    change(name, ApiClient::pauseBranch);
  }

  @Command(name = "resume", description = "Let a paused branch follow production again.")
  void resume(@Parameters(paramLabel = "NAME") String name) {
    change(name, ApiClient::resumeBranch);
  }

  @Command(name = "lock", description = "Let nobody write, alter, reset or resume the branch.")
  void lock(@Parameters(paramLabel = "NAME") String name) {
    change(name, ApiClient::lockBranch);
  }

  @Command(name = "unlock", description = "Let a locked branch be changed again.")
  void unlock(@Parameters(paramLabel = "NAME") String name) {
    change(name, ApiClient::unlockBranch);
  }

  @Command(name = "reset", description = "Discard the rows written on the branch.")
  void reset(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--table",
              paramLabel = "TABLE",
              description = "Discard only this table's. May be repeated.")
          @Nullable List<String> tables) {
    ApiClient client = tool.client();
    follow(client, tables == null ? client.resetBranch(name) : client.resetTables(name, tables));
    tool.print(client.branchStatus(name), status -> Reports.reset(status, tables));
  }

  @Command(name = "rebase", description = "Take production's newer schema changes into the branch.")
  void rebase(@Parameters(paramLabel = "NAME") String name) {
    change(name, ApiClient::rebaseBranch);
  }

  @Command(
      name = "verify",
      description =
          "Prove the branch equal to production at its position. Exits 4 if a row differs.")
  int verify(@Parameters(paramLabel = "NAME") String name) {
    Verification result;
    try (var progress = tool.progress()) {
      result =
          tool.client()
              .verify(
                  name,
                  step -> progress.update("verifying", step.rowsChecked(), 0, Operation.Unit.ROWS));
    }
    tool.print(result, Reports::verification);
    return result.equal() ? ExitCode.DONE : ExitCode.DIFFERENT;
  }

  @Command(
      name = "misfits",
      description = "List production's rows that do not fit the branch's schema.")
  void misfits(@Parameters(paramLabel = "NAME") String name) {
    tool.print(tool.client().misfits(name), Reports::misfits);
  }

  private void change(String name, BiFunction<ApiClient, String, Operation> command) {
    ApiClient client = tool.client();
    follow(client, command.apply(client, name));
    printState(client, name);
  }

  private void printState(ApiClient client, String name) {
    tool.print(client.branchStatus(name), Reports::state);
  }
}
