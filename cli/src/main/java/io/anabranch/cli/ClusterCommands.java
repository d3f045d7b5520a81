package io.anabranch.cli;

import io.anabranch.api.Messages;
import io.anabranch.cli.local.Monitors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that report on any cluster. */
final class ClusterCommands {
  private ClusterCommands() {}

  @Command(name = "status", description = "Show every node, and whether it has caught up.")
  static final class Status extends Subcommand implements Runnable {
    @Override
    public void run() {
      tool.print(
          tool.isRemote() ? tool.client().status() : new Monitors(tool.config()).status(),
          Reports::nodes);
    }
  }

  @Command(name = "url", description = "Print a postgresql:// URL, with your password.")
  static final class Url extends Subcommand implements Runnable {
    @Parameters(paramLabel = "DATABASE", description = "production, or a branch.")
    String database = "";

    @Option(
        names = "--migration",
        description =
            "For a migration tool: an UPDATE of each row from its own columns merges, and other writes fail.")
    boolean migration;

    @Option(
        names = "--history-table",
        paramLabel = "TABLE",
        description =
            "The tool's own table, if its name is unusual. Implies --migration. May be repeated.")
    List<String> historyTables = new ArrayList<>();

    @Override
    public void run() {
      tool.print(
          migration || !historyTables.isEmpty()
              ? tool.client().migrationUrl(database, historyTables)
              : tool.client().url(database),
          Messages.DatabaseUrl::url);
    }
  }

  @Command(name = "schema", description = "Print a database's schema as DDL that PostgreSQL loads.")
  static final class Schema extends Subcommand implements Runnable {
    @Parameters(paramLabel = "DATABASE", description = "production, or a branch.")
    String database = "";

    @Override
    public void run() {
      tool.print(tool.client().schema(database), Messages.SchemaText::sql);
    }
  }

  @Command(
      name = "console",
      description = "Print a link that opens the web console, signed in as you.")
  static final class Console extends Subcommand implements Callable<Integer> {
    record Link(String url) {}

    @Override
    public Integer call() throws IOException {
      tool.print(new Link(tool.servers().getFirst() + "/#token=" + tool.token()), Link::url);
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "completion",
      description =
          "Print a completion script for bash and zsh. Load it with: source <(anabranch completion)")
  static final class Completion implements Runnable {
    @Override
    public void run() {
      System.out.print(AutoComplete.bash("anabranch", Main.commandLine()));
    }
  }

  @Command(name = "audit", description = "List who did what, newest first.")
  static final class Audit extends Subcommand implements Runnable {
    @Override
    public void run() {
      tool.print(
          tool.client().audit(),
          log ->
              Words.table(
                  "TIME,USER,ACTION,SUBJECT,DETAIL",
                  log.entries(),
                  entry ->
                      List.of(
                          entry.time(),
                          entry.user(),
                          entry.action(),
                          entry.subject(),
                          entry.detail())));
    }
  }
}
