package io.anabranch.cli;

import io.anabranch.api.Diff;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The three-way diff. */
@Command(
    name = "diff",
    description = "Show what merging a branch would change. Exits 3 on a conflict.")
final class DiffCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME")
  String branch = "";

  @Override
  public Integer call() {
    Diff diff = tool.client().diff(branch);
    tool.print(diff, Reports::diff);
    return diff.conflicts().isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
  }
}
