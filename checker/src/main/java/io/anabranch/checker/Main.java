package io.anabranch.checker;

import com.google.common.base.Preconditions;
import io.anabranch.checker.check.Verdict;
import io.anabranch.checker.faults.FaultRun;
import io.anabranch.checker.faults.Lane;
import io.anabranch.checker.faults.Part;
import io.anabranch.checker.faults.Turn;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Patience;
import io.anabranch.checker.workload.Priority;
import io.anabranch.checker.workload.Tool;
import io.anabranch.checker.workload.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The checker's command line. It exits with 1 if a rule was broken. */
@Command(
    name = "checker",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class Main {
  private static final Path LAUNCHER =
      Path.of(System.getProperty("anabranch.launcher", "anabranch"));

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .registerConverter(Part.class, Part::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(name = "record", description = "Run the workload on a cluster, and write its history.")
  void recordHistory(
      @Parameters(paramLabel = "HISTORY") Path file,
      @Option(names = "--dir", required = true, description = "The folder of cluster.toml.")
          Path folder,
      @Option(names = "--seconds", defaultValue = "120") int seconds,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(
              names = "--rate",
              defaultValue = "0",
              description = "More writes a second on each shard. The peak is 750.")
          int rate,
      @Option(names = "--large", description = "Load 330 MB of idle rows on each shard.")
          boolean large)
      throws IOException, SQLException {

    try (var history = new History(file);
        var workload =
            new Workload(
                new Tool(LAUNCHER, folder, Priority.LOWER),
                history,
                "check" + Instant.now().getEpochSecond(),
                seed,
                new Workload.Load(rate, large ? Workload.Extra.IDLE_ROWS : Workload.Extra.NONE),
                List.of())) {
      System.out.println("recording");
      Instant end = Instant.now().plusSeconds(seconds);
      while (Instant.now().isBefore(end) && !workload.isBroken()) {
        Patience.sleep(200);
      }
    }
  }

  @Command(description = "Check a history against the promises.")
  int check(
      @Parameters(paramLabel = "HISTORY") Path file,
      @Option(
              names = "--faults",
              description =
                  "Lines of START END NAME, in Unix seconds by the recorder's clock, for faults from outside.")
          Optional<Path> faults,
      @Option(
              names = "--faults-unknown",
              description =
                  "Faults came at unknown times: allow stalls, and a fault's errors, throughout.")
          boolean unknown,
      @Option(names = "--ignore-stalls", description = "For a busy machine.") boolean ignoreStalls)
      throws IOException {
    var events = new ArrayList<>(History.read(file));
    if (faults.isPresent()) {
      Files.readAllLines(faults.get()).stream()
          .filter(line -> !line.isBlank())
          .map(Main::fault)
          .forEach(events::add);
    }
    if (unknown) {
      events.add(new Event.Fault("unknown", "everything", new Span(0, Long.MAX_VALUE), true));
    }
    return report(Verdict.of(events, !ignoreStalls));
  }

  @Command(
      description = "Start a cluster, play faults on it and check it. scripts/faults runs this.")
  int faults(
      @Parameters(paramLabel = "FOLDER") Path folder,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--count", defaultValue = "100") int count,
      @Option(
              names = "--minutes",
              defaultValue = "600",
              description = "Begin no fault after this long.")
          int minutes,
      @Option(
              names = "--lanes",
              split = ",",
              defaultValue = "plain",
              description =
                  "The kind of each of the run's clusters: plain, tls, peak, large, bulk, uneven, everyday, reverts or seeds.")
          List<Lane.Kind> kinds,
      @Option(names = "--lane", defaultValue = "0", description = "Which of them this is.")
          int number,
      @Option(
              names = "--part",
              defaultValue = "1/1",
              description = "Play only this stretch of the lane's faults.")
          Part part,
      @Option(
              names = "--only",
              defaultValue = ".*",
              description = "A regular expression for the faults' names.")
          String only,
      @Option(names = "--ignore-stalls", description = "For a busy machine.") boolean ignoreStalls)
      throws IOException, SQLException {
    var lane = new Lane(kinds, number, seed);
    List<Turn> share = part.cut(lane.turns(lane.deal(only, count)));
    var run =
        new FaultRun(LAUNCHER, folder, lane, true, ignoreStalls ? Priority.LOWER : Priority.IDLE);
    return report(
        Verdict.of(run.play(share, Instant.now().plusSeconds(60L * minutes)), !ignoreStalls));
  }

  private static int report(Verdict verdict) {
    System.out.print(verdict);
    return verdict.passed() ? 0 : 1;
  }

  private static Event.Fault fault(String line) {
    String[] words = line.strip().split("\\s+", 3);
    Preconditions.checkArgument(words.length == 3, "expected START END NAME: %s", line);
    String name = words[2];
    boolean elsewhere =
        name.matches(".*(branch|control|catalog).*") && !name.contains("production");
    return new Event.Fault(name, name, new Span(micros(words[0]), micros(words[1])), !elsewhere);
  }

  private static long micros(String seconds) {
    return new BigDecimal(seconds).movePointRight(6).longValue();
  }
}
