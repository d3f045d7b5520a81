package io.anabranch.cli;

import io.anabranch.api.ApiException;
import io.anabranch.api.config.ConfigException;
import java.time.Duration;
import java.io.IOException;
import io.anabranch.api.Json;
import java.util.List;
import java.util.Objects;
import io.anabranch.api.Problem;
import io.anabranch.api.config.Size;
import java.util.function.Supplier;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import java.nio.file.FileSystemException;
/** The entry point: picks the command, runs it, and turns a failure into a message and an exit code. */
public final class Main {
  private record Entry(String name, Supplier<Object> command) {}

  /** Lambdas keep a command's classes unloaded until it is needed; method references would not. */
  private static final List<Entry> COMMANDS = List.of(
      new Entry("up", () -> new LocalCommands.Up()),
      new Entry("down", () -> new LocalCommands.Down()),
      new Entry("start-node", () -> new LocalCommands.StartNode()),
      new Entry("status", () -> new ClusterCommands.Status()),
      new Entry("url", () -> new ClusterCommands.Url()),
      new Entry("schema", () -> new ClusterCommands.Schema()),
      new Entry("console", () -> new ClusterCommands.Console()),
      new Entry("branch", () -> new BranchCommand()),
      new Entry("diff", () -> new DiffCommand()),
      new Entry("merge", () -> new MergeCommand()),
      new Entry("user", () -> new UserCommand()),
      new Entry("audit", () -> new ClusterCommands.Audit()),
      new Entry("config", () -> new ConfigCommand()),
      new Entry("node", () -> new NodeCommand()),
      new Entry("restart", () -> new RestartCommand()),
      new Entry("completion", () -> new ClusterCommands.Completion()));

  private Main() {}

  public static void main(String[] arguments) { System.exit(run(arguments)); }

  static int run(String... arguments) {
    boolean json = List.of(arguments).contains("--json");
    return commandLine(arguments)
        .setParameterExceptionHandler((mistake, _) -> reportUsage(mistake, json))
        .setExecutionExceptionHandler((failure, _, _) -> report(problemOf(failure), json))
        .execute(arguments);
  }

  /** Reading every command's annotations would take longer than most commands do. */
  static CommandLine commandLine(String... arguments) {
    var line = new CommandLine(new Anabranch());
    String name = commandName(arguments);
    boolean known =  COMMANDS.stream().anyMatch(entry -> entry.name.equals(name));
    COMMANDS.stream().filter(entry -> !known || entry.name.equals(name)).forEach(entry -> line.addSubcommand(entry.name, new CommandLine(entry.command.get()), new String[0]));
    return line.setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false).setUsageHelpAutoWidth(false).setUsageHelpWidth(100)
        .registerConverter(Size.class, Size::parse).registerConverter(Duration.class, Words::parseDuration);
  }

  private static String commandName(String... arguments) {
    int index = 0;
    while (index < arguments.length && arguments[index].startsWith("--")) {
      index += arguments[index].equals("--json") || arguments[index].contains("=") ? 1 : 2;
    }
    return index < arguments.length ? arguments[index] : "";
  }

  private static int reportUsage(ParameterException mistake, boolean json) {
    String message = mistake.getCause() instanceof ConfigException cause ? cause.getMessage() : mistake.getMessage();
    int code = report(new Problem(Problem.Kind.BAD_REQUEST, String.valueOf(message)), json);
    CommandLine.UnmatchedArgumentException.printSuggestions(mistake, mistake.getCommandLine().getErr());
    System.err.println("See: " + mistake.getCommandLine().getCommandSpec().qualifiedName() + " --help");
    return code;
  }

  private static Problem problemOf(Exception failure) throws Exception {
    return switch (failure) {
      case ApiException e -> e.problem();
      case ConfigException e -> new Problem(Problem.Kind.BAD_REQUEST, String.valueOf(e.getMessage()));
      case UncheckedIOException e -> problemOf(Objects.requireNonNull(e.getCause()));
      case FileSystemException e -> new Problem(Problem.Kind.FAILED, e.getClass().getSimpleName() + ": " + e.getMessage());
      case IOException e -> new Problem(Problem.Kind.FAILED, String.valueOf(e.getMessage()));
      default -> throw failure;
    };
  }

  private static int report(Problem problem, boolean json) {
    if (json) { System.out.println(Json.write(problem)); }
    System.err.println("anabranch: " + Reports.problem(problem));
    return ExitCode.of(problem);
  }
}
