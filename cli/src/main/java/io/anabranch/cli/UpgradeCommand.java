package io.anabranch.cli;

import io.anabranch.api.UpgradeStatus;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

/** The end of a rolling upgrade. */
@Command(
    name = "upgrade",
    addMethodSubcommands = false,
    description = "Show each node's version, or finish a rolling upgrade.")
final class UpgradeCommand extends Subcommand {
  @Command(name = "status", description = "Show each node's release and version.")
  void status() {
    tool.print(tool.client().upgradeStatus(), UpgradeCommand::describe);
  }

  @Command(
      name = "finish",
      description =
          "Turn on the formats of the release that every node now runs. No node can go back after that.")
  void finish() {
    tool.print(tool.client().finishUpgrade(), UpgradeCommand::describe);
  }

  private static String describe(UpgradeStatus status) {
    return Words.table(
            "NODE,RELEASE,VERSION,NEWEST",
            status.nodes(),
            node ->
                List.of(
                    node.id(),
                    Objects.toString(node.release(), "no answer"),
                    Objects.toString(node.version(), ""),
                    Objects.toString(node.newest(), "")))
        + "The cluster writes version %d. ".formatted(status.version())
        + switch (status.state()) {
          case FINISHED -> "No upgrade is under way.";
          case MIXED -> "Some nodes know a later one, and can still go back.";
          case READY -> "Every node knows a later one, and can go back until 'upgrade finish'.";
          case FINISHING -> "No node can go back, and the later one starts once all have answered.";
        };
  }
}
