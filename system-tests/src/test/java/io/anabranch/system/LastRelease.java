package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.util.List;
import java.util.stream.Stream;

/** The real release before this one, built from git's history. Its tool starts its own nodes. */
final class LastRelease {
  static final String NAME = "0.5.0";

  private final String launcher;

  LastRelease() {
    Outcome build = CommandLine.run(new ProcessBuilder("../scripts/released-build", NAME));
    assertThat(build.exitCode()).as("%s", build).isZero();
    launcher = build.output().strip() + "/anabranch";
  }

  Outcome run(TestCluster cluster, List<String> arguments) {
    var command =
        new ProcessBuilder(Stream.concat(Stream.of(launcher), arguments.stream()).toList());
    command.environment().keySet().removeIf(name -> name.startsWith("ANABRANCH_"));
    command.environment().put("ANABRANCH_DIR", cluster.folder().toString());
    command.environment().put("ANABRANCH_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    return CommandLine.run(command);
  }

  void ok(TestCluster cluster, String... arguments) {
    Outcome outcome = run(cluster, List.of(arguments));
    assertThat(outcome.exitCode())
        .as("%s of %s gave %s", List.of(arguments), NAME, outcome)
        .isZero();
  }
}
