package io.anabranch.cli;

import io.anabranch.api.Backups;
import io.anabranch.api.Operation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Fills a new cluster from a backup. */
@Command(
    name = "restore",
    description = "Fill this new, empty cluster with production as a backup has it.")
final class RestoreCommand extends Subcommand implements Runnable {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "LOCATION",
      description = BackupCommand.LOCATION)
  String location = "";

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "A time such as 2027-01-08T14:03:10Z, or an age such as 10m. Default: the latest.")
  @Nullable Instant at;

  @Option(
      names = "--abandoned",
      description =
          "Allow a time that a copy of the cluster saved, or the cluster itself before it was put back.")
  boolean abandoned;

  @Override
  public void run() {
    var request =
        new Backups.Restore(
            BackupCommand.resolve(tool, location),
            at == null ? null : at.toString(),
            abandoned ? true : null);
    Backups.Restoring restored;
    try (var progress = tool.progress()) {
      restored =
          tool.client()
              .restore(
                  request,
                  step ->
                      progress.update(String.valueOf(step.activity()), 0, 0, Operation.Unit.BYTES));
    }
    tool.print(restored, done -> "Restored production as it was at " + done.at() + ".");
  }
}
