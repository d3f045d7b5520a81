package io.anabranch.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Backups;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The continuous backup of production. */
@Command(
    name = "backup",
    addMethodSubcommands = false,
    description = "Back production up continuously, so that it can be restored to any time.")
final class BackupCommand extends Subcommand {
  static final String LOCATION = "A folder that the nodes share, or s3://BUCKET/PREFIX.";

  private static final Duration POLL = Duration.ofMillis(250);

  /** Half a minute, which outlasts a failover. */
  private static final int MOST_POLLS_WITH_A_PROBLEM = 120;

  @Command(name = "start", description = "Start the backup, and return once a restore is possible.")
  void start(
      @Option(names = "--to", required = true, paramLabel = "LOCATION", description = LOCATION)
          String location,
      @Option(
              names = "--keep",
              paramLabel = "DURATION",
              description = "How far back it can be restored, such as 12h. Default: 7d.")
          @Nullable Duration keep) {
    ApiClient client = tool.client();
    Backups.Status status = client.startBackup(resolve(tool, location), keep);
    try (var progress = tool.progress()) {
      for (int troubled = 0;
          status.state() == Backups.State.STARTING;
          status = client.backupStatus()) {
        troubled = status.problem() == null ? 0 : troubled + 1;
        if (troubled > MOST_POLLS_WITH_A_PROBLEM) {
          throw new ApiException(
              Problem.Kind.FAILED,
              status.problem() + "\nThe backup keeps trying until you run: anabranch backup stop");
        }
        progress.update(
            Objects.requireNonNullElse(status.problem(), "sending the tables"),
            0,
            0,
            Operation.Unit.BYTES);
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
    if (status.state() != Backups.State.RUNNING) {
      throw new ApiException(Problem.Kind.FAILED, "the backup has been stopped");
    }
    tool.print(status, BackupCommand::describe);
  }

  @Command(name = "status", description = "Show the times that can be restored, and any problem.")
  void status() {
    tool.print(tool.client().backupStatus(), BackupCommand::describe);
  }

  @Command(
      name = "verify",
      description = "Read every file back. Exits 4 if one is missing, damaged or does not fit.")
  int verify() {
    Backups.Check check;
    try (var progress = tool.progress()) {
      check =
          tool.client()
              .verifyBackup(step ->
                  progress.update("read " + step.files() + " files", 0, 0, Operation.Unit.BYTES));
    }
    boolean sound = check.problems().isEmpty();
    tool.print(
        check,
        done ->
            sound
                ? "All " + done.files() + " files are sound."
                : String.join("\n", done.problems()));
    return sound ? ExitCode.DONE : ExitCode.DIFFERENT;
  }

  @Command(
      name = "stop",
      description = "Save the latest writes, end the backup, and keep its files.")
  int stop() {
    ApiClient client = tool.client();
    Backups.Status status = client.stopBackup();
    try (var progress = tool.progress()) {
      for (; status.state() == Backups.State.STOPPING; status = client.backupStatus()) {
        progress.update(
            Objects.requireNonNullElse(status.problem(), "saving the latest writes"),
            0,
            0,
            Operation.Unit.BYTES);
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
    tool.print(status, BackupCommand::describe);
    return status.state() == Backups.State.STOPPED ? ExitCode.DONE : ExitCode.FAILED;
  }

  /** A relative path means something only to a cluster on this machine. */
  static String resolve(Anabranch tool, String location) {
    return tool.isRemote() || location.isBlank() || location.contains(":")
        ? location
        : Path.of(location).toAbsolutePath().toString();
  }

  private static String describe(Backups.Status status) {
    if (status.state() == Backups.State.NONE) {
      return "There is no backup.";
    }
    return "The backup to %s is %s.\n"
            .formatted(
                status.location(),
                status.state() == Backups.State.CUT_SHORT
                    ? "stopped, but the latest writes could not be saved"
                    : status.state().name().toLowerCase(Locale.ROOT))
        + (status.latest() == null
            ? "No time is known to be restorable."
            : "It can restore any time from %s to %s."
                .formatted(status.earliest(), status.latest()))
        + (status.problem() == null ? "" : "\nProblem: " + status.problem());
  }
}
