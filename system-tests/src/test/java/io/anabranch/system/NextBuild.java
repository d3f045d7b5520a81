package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.version.Release;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A release that follows this one, made as docs/versions.md says: it knows one more version, in
 * which the entries of the catalog's log have another field. This build cannot read those.
 */
final class NextBuild {
  static final String NEW_FIELD = "only-the-next-version-writes-this";

  private final Path classes;

  NextBuild(Path classes) throws IOException {
    this.classes = classes;
    int present = Release.VERSIONS.newest();
    int exit =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-d",
                classes.toString(),
                edit(
                    "base",
                    "version/Release",
                    "new VersionRange\\(.*\\)",
                    "new VersionRange(%d, %d)".formatted(present, present + 1)),
                edit(
                    "catalog",
                    "state/Edit",
                    "record Batch\\(.*",
                    "record Batch(List<Edit> edits, @Nullable String note) { public Batch(List<Edit> edits) { this(edits, VersionGate.allows(%d) ? \"%s\" : null); } }"
                        .formatted(present + 1, NEW_FIELD)));
    assertThat(exit).as("the compiler's exit code").isZero();
  }

  /** Restarts nodes in turn, with this build. */
  void restart(TestCluster cluster, List<String> nodes) throws IOException {
    ProcessBuilder command =
        CommandLine.prepare(
            cluster.environment(), Stream.concat(Stream.of("restart"), nodes.stream()).toList());
    command
        .environment()
        .merge("CLASSPATH", classes.toString(), (rest, first) -> first + ":" + rest);
    Process process = command.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
  }

  private String edit(String module, String name, String pattern, String replacement)
      throws IOException {
    Path source = Path.of("..", module, "src/main/java/io/anabranch", module, name + ".java");
    String text = Files.readString(source);
    assertThat(text).containsPattern(pattern);
    return Files.writeString(
            classes.resolve(source.getFileName()), text.replaceFirst(pattern, replacement))
        .toString();
  }
}
