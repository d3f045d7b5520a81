package io.anabranch.cli;

import io.anabranch.api.ApiException;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.Size;
import io.anabranch.base.IoFailures;
import io.anabranch.bench.BenchCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/**
 * The entry point: picks the command, runs it, and turns a failure into a message and an exit code.
 */
public final class Main {
  /** What Java puts in place of an argument's bytes that it cannot decode. */
  private static final int UNDECODED = 0xFFFD;

  private record Entry(String name, Supplier<Object> command) {}

  /** Lambdas keep a command's classes unloaded until it is needed; method references would not. */
  private static final List<Entry> COMMANDS =
      List.of(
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
          new Entry("record-migrations", () -> new RecordMigrationsCommand()),
          new Entry("backfill", () -> new BackfillCommand()),
          new Entry("import", () -> new ImportCommand()),
          new Entry("upgrade", () -> new UpgradeCommand()),
          new Entry("backup", () -> new BackupCommand()),
          new Entry("restore", () -> new RestoreCommand()),
          new Entry("mask", () -> new MaskCommand()),
          new Entry("user", () -> new UserCommand()),
          new Entry("audit", () -> new ClusterCommands.Audit()),
          new Entry("bench", () -> new BenchCommand()),
          new Entry("demo", () -> new DemoCommand()),
          new Entry("config", () -> new ConfigCommand()),
          new Entry("node", () -> new NodeCommand()),
          new Entry("restart", () -> new RestartCommand()),
          new Entry("completion", () -> new ClusterCommands.Completion()));

  private Main() {}

  public static void main(String[] arguments) {
    warmUp();
    System.exit(run(arguments));
  }

  /** Jackson takes as long to start as picocli does, so the two start side by side. */
  static void warmUp() {
    Thread.ofPlatform().daemon().start(ClusterFile::warmUp);
    Thread.ofPlatform().daemon().start(() -> Json.readRequest(Problem.class, "{}"));
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    // Or picocli would open every jar in search of Groovy.
    System.setProperty("picocli.disable.closures", "true");
  }

  static int run(String... arguments) {
    return run(System.getenv(), arguments);
  }

  /** Runs a command that finds its cluster and token by these variables. Returns the exit code. */
  public static int run(Map<String, String> environment, String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("help")) {
      return run(
          environment,
          Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    boolean json = List.of(arguments).contains("--json");
    if (Stream.of(arguments).anyMatch(argument -> argument.indexOf(UNDECODED) >= 0)) {
      return report(
          new Problem(
              Problem.Kind.BAD_REQUEST,
              "an argument is not valid text in this locale's encoding, %s. Set LC_ALL to the locale in which it was written. In SQL, write U+FFFD itself as chr(65533)"
                  .formatted(System.getProperty("native.encoding"))),
          json);
    }
    return commandLine(environment, arguments)
        .setParameterExceptionHandler((mistake, _) -> reportUsage(mistake, json))
        .setExecutionExceptionHandler((failure, _, _) -> report(problemOf(failure), json))
        .execute(arguments);
  }

  static CommandLine commandLine(String... arguments) {
    return commandLine(System.getenv(), arguments);
  }

  /** Reading every command's annotations would take longer than most commands do. */
  private static CommandLine commandLine(Map<String, String> environment, String... arguments) {
    var line = new CommandLine(new Anabranch(environment));
    List<String> words = words(arguments);
    String name = words.isEmpty() ? "" : words.getFirst();
    String action = words.size() < 2 ? "" : words.get(1);
    boolean known =
        List.of(arguments).equals(List.of("--version"))
            || COMMANDS.stream().anyMatch(entry -> entry.name.equals(name));
    COMMANDS.stream()
        .filter(entry -> !known || entry.name.equals(name))
        .forEach(entry ->
            line.addSubcommand(entry.name, withMethods(entry.command.get(), known ? action : "")));
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpAutoWidth(false)
        .setUsageHelpWidth(100)
        .registerConverter(Instant.class, Words::parseTime)
        .registerConverter(Size.class, Size::parse)
        .registerConverter(Duration.class, Words::parseDuration);
  }

  /** Adds the method that the action names as a subcommand, or else all of them. */
  private static CommandLine withMethods(Object command, String action) {
    var line = new CommandLine(command);
    List<Method> all = CommandLine.getCommandMethods(command.getClass(), null);
    List<Method> named = all.stream().filter(method -> nameOf(method).equals(action)).toList();
    (named.isEmpty() ? all : named)
        .forEach(method -> line.addSubcommand(nameOf(method), new CommandLine(method)));
    return line;
  }

  private static String nameOf(Method method) {
    return method.getAnnotation(CommandLine.Command.class).name();
  }

  /** Returns the arguments that are neither common options nor their values. */
  private static List<String> words(String... arguments) {
    var words = new ArrayList<String>();
    for (int i = 0; i < arguments.length; i++) {
      if (!arguments[i].startsWith("-")) {
        words.add(arguments[i]);
      } else if (!arguments[i].equals("--json") && !arguments[i].contains("=")) {
        i++;
      }
    }
    return words;
  }

  private static int reportUsage(ParameterException mistake, boolean json) {
    String message =
        mistake.getCause() instanceof ConfigException cause
            ? cause.getMessage()
            : mistake.getMessage();
    int code = report(new Problem(Problem.Kind.BAD_REQUEST, String.valueOf(message)), json);
    CommandLine.UnmatchedArgumentException.printSuggestions(
        mistake, mistake.getCommandLine().getErr());
    System.err.println(
        "See: " + mistake.getCommandLine().getCommandSpec().qualifiedName() + " --help");
    return code;
  }

  private static Problem problemOf(Exception failure) throws Exception {
    return switch (failure) {
      case ApiException e -> e.problem();
      case ConfigException e ->
          new Problem(Problem.Kind.BAD_REQUEST, String.valueOf(e.getMessage()));
      case UncheckedIOException e -> problemOf(Objects.requireNonNull(e.getCause()));
      case IOException e -> new Problem(Problem.Kind.FAILED, IoFailures.describe(e));
      default -> throw failure;
    };
  }

  private static int report(Problem problem, boolean json) {
    if (json) {
      System.out.println(Json.write(problem));
    }
    System.err.println("anabranch: " + Reports.problem(problem));
    return ExitCode.of(problem);
  }
}
