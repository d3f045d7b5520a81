package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.ImportStatus;
import io.anabranch.api.Problem;
import io.anabranch.importer.Choices;
import io.anabranch.importer.Import;
import io.anabranch.importer.Report;
import io.anabranch.importer.Source;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Brings a running PostgreSQL into production. */
@Command(
    name = "import",
    addMethodSubcommands = false,
    description = "Copy a running PostgreSQL into production, and follow it.")
final class ImportCommand extends Subcommand {
  /** The launcher moves the URL here, so that no list of processes shows its password. */
  private static final String SOURCE_VARIABLE = "ANABRANCH_SOURCE";

  /** What to import, and where to. */
  static final class What {
    @Parameters(
        paramLabel = "URL",
        arity = "0..1",
        description = "The source, as postgresql://USER@HOST/DATABASE. Default: ANABRANCH_SOURCE.")
    @Nullable String url;

    @Option(
        names = "--placement",
        paramLabel = "HOW",
        description =
            "single or sharded for all tables, or TABLE=single or TABLE=COLUMN for one. Default: sharded where the keys allow it.")
    List<String> placements = new ArrayList<>();

    @Option(
        names = "--exclude",
        paramLabel = "NAME",
        description = "Leave out a table or a view, or an index or constraint as TABLE.NAME.")
    List<String> excluded = new ArrayList<>();

    Choices choices() {
      return new Choices(placements, excluded);
    }
  }

  private interface Work<T> {
    T run(Import work) throws SQLException, InterruptedException;
  }

  @Command(name = "check", description = "Say where each table would go, and what would not load.")
  int check(@Mixin What what) throws InterruptedException {
    Source source = source(what);
    Choices choices = what.choices();
    Report report = with(tool.client(), work -> work.check(source, choices));
    tool.print(report, ImportCommand::describe);
    return report.blockers().isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
  }

  @Command(
      name = "run",
      description =
          "Create the schema, copy the rows, and follow the source until 'import finish'. After a stop, the same command goes on.")
  void run(
      @Mixin What what,
      @Option(
              names = "--recopy",
              description = "Drop the tables that can no longer be followed, and copy them anew.")
          boolean recopy)
      throws InterruptedException {
    Source source = source(what);
    Choices choices = what.choices();
    ApiClient client = tool.client();
    client.announceImport(ImportStatus.Step.RUN, source.toString());
    with(
        client,
        work -> {
          work.run(source, choices, recopy);
          return true;
        });
    tool.print(client.importStatus(), _ -> "");
  }

  @Command(name = "status", description = "Show the state, the rows copied and the lag.")
  void status() {
    tool.print(
        tool.client().importStatus(),
        status ->
            status.state() == ImportStatus.State.NONE
                ? "No import has begun."
                : "State: %s. Rows copied: %s. Lag: %s ms."
                    .formatted(
                        status.state().name().toLowerCase(Locale.ROOT),
                        Words.count(status.rowsCopied()),
                        Words.count(status.lagMs())));
  }

  @Command(
      name = "finish",
      description =
          "Once the source's writes have stopped: take the rest, compare every table, set the sequences, add the foreign keys, and drop the slot.")
  int finish(@Mixin What what) throws InterruptedException {
    Source source = source(what);
    Choices choices = what.choices();
    ApiClient client = tool.client();
    client.announceImport(ImportStatus.Step.FINISH, source.toString());
    Import.Ending ending = with(client, work -> work.finish(source, choices));
    tool.print(ending, ImportCommand::describe);
    return ending.equal() ? ExitCode.DONE : ExitCode.DIFFERENT;
  }

  @Command(
      name = "cancel",
      description = "Forget the import. Its tables stay as they are, and take writes.")
  void cancel() throws InterruptedException {
    ApiClient client = tool.client();
    client.announceImport(ImportStatus.Step.CANCEL, "");
    with(
        client,
        work -> {
          work.cancel();
          return true;
        });
    tool.print(client.importStatus(), _ -> "The import is cancelled.");
  }

  private Source source(What what) {
    String url = what.url == null ? tool.variables().get(SOURCE_VARIABLE) : what.url;
    return new Source(Objects.requireNonNullElse(url, ""), tool.variables());
  }

  private <T> T with(ApiClient client, Work<T> work) throws InterruptedException {
    long shards =
        client.status().nodes().stream()
            .filter(node -> node.cluster() == ClusterStatus.Cluster.PRODUCTION)
            .flatMap(node -> node.shards().stream())
            .map(replica -> replica.shard())
            .distinct()
            .count();
    try (var running = new Import(production(client), (int) shards, ImportCommand::say)) {
      // It speaks last, however the command ends: also at Ctrl-C.
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> running.leftBehind().ifPresent(ImportCommand::say)));
      return work.run(running);
    } catch (SQLException e) {
      throw new ApiException(Problem.Kind.FAILED, "the import has stopped: " + e.getMessage());
    }
  }

  private static void say(String news) {
    System.err.println(Words.plain(news));
  }

  private static String describe(Report report) {
    return Words.table(
            "TABLE,PLACEMENT,SHARD KEY",
            report.tables(),
            table ->
                List.of(table.name(), table.placement(), Objects.toString(table.shardKey(), "")))
        + list("Production would have every row, but not:", report.leftOut())
        + list("These stop the import:", report.blockers())
        + (report.blockers().isEmpty() ? "\nThe source can be imported." : "");
  }

  private static String describe(Import.Ending ending) {
    if (ending.equal()) {
      return "The import has finished. Every table equals the source's, and takes writes.";
    }
    return list(
                "These tables differ:",
                ending.differences().stream()
                    .map(each ->
                        "%s: %s rows on the source, %s in production"
                            .formatted(
                                each.table(),
                                Words.count(each.sourceRows()),
                                Words.count(each.productionRows())))
                    .toList())
            .stripLeading()
        + (ending.stillWritten()
            ? "The source is still being written, or a transaction that has written is open. Nothing follows it now. Stop that and finish again, or go on with: anabranch import run URL"
            : "To copy them anew, run: anabranch import run URL --recopy");
  }

  private static String list(String heading, List<?> lines) {
    return lines.isEmpty()
        ? ""
        : lines.stream()
            .map(line -> "  " + Words.plain(line.toString()) + "\n")
            .collect(Collectors.joining("", "\n" + heading + "\n", ""));
  }
}
