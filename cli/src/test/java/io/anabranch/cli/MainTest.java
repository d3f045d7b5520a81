package io.anabranch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MainTest {
  @TempDir Path folder;

  private static Stream<CommandLine> leaves(CommandLine line) {
    return line.getSubcommands().isEmpty()
        ? Stream.of(line)
        : line.getSubcommands().values().stream().flatMap(MainTest::leaves);
  }

  @Test
  void everyCommandHasHelpAndTheCommonOptionsAndIsInTheManual() throws IOException {
    String manual = Files.readString(Path.of("../docs/commands.md"));
    assertThat(leaves(Main.commandLine()))
        .hasSizeGreaterThan(30)
        .allSatisfy(command -> {
          assertThat(command.getCommandSpec().usageMessage().description()).isNotEmpty();
          assertThat(command.getUsageMessage()).contains("--help", "--json", "--dir", "--server");
          assertThat(manual)
              .contains(
                  "`" + command.getCommandSpec().qualifiedName().substring("anabranch ".length()));
        });
  }

  @Test
  void usersTextCannotRearrangeALine() {
    assertThat(Words.plain("é\n\033[2K" + Character.toString(0x202E) + "b")).isEqualTo("é ?[2K?b");
  }

  @Test
  void helpIsAlsoAWord() {
    assertThat(Main.run("help")).isZero();
    assertThat(Main.run("help", "branch", "create")).isZero();
  }

  @Test
  void commonOptionsMayComeAnywhere() {
    for (String text :
        List.of(
            "--dir up --json branch status merge",
            "branch --dir=up status --json merge",
            "branch status merge --json --dir up")) {
      String[] arguments = text.split(" ");
      CommandLine line = Main.commandLine(arguments);
      assertThat(line.parseArgs(arguments).asCommandLineList())
          .extracting(CommandLine::getCommandName)
          .containsExactly("anabranch", "branch", "status");
      assertThat(line.<Anabranch>getCommand().json()).isTrue();
      assertThat(line.<Anabranch>getCommand().folder()).hasFileName("up");
    }
  }

  @Test
  void badUsageExitsWithTwoAndCreatesNothing() {
    Path dir = folder.resolve("cluster");
    for (String text :
        List.of(
            "",
            "branch",
            "nonsense",
            "branch create",
            "up --replicas 2",
            "up --shards -1",
            "up --nodes 0",
            "up --port 65535",
            "branch create b --expires soon",
            "status --server nonsense")) {
      assertThat(Main.run((text + " --dir " + dir).strip().split(" ")))
          .as(text)
          .isEqualTo(ExitCode.BAD_USAGE);
    }
    assertThat(dir).doesNotExist();
  }

  @Test
  void aTokenWithASecondLineIsBadUsage() throws IOException {
    Path file = folder.resolve("token");
    Secrets.write(file, "ab_secret\n# replaced in January\n");
    assertThat(Main.run("user", "me", "--server=http://127.0.0.1:1", "--token-file=" + file))
        .isEqualTo(ExitCode.BAD_USAGE);
  }

  @Test
  void usersTextCannotControlTheTerminal() {
    assertThat(Words.table("A,B", List.of("x\u001b[2J\ny"), text -> List.of(text, 1)))
        .isEqualTo("A        B\nx?[2J y  1\n");
  }
}
