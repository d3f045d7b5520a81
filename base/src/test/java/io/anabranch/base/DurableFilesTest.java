package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void aWriteThatFailsLeavesNoDraft(@TempDir Path folder) throws IOException {
    Path taken = Files.createDirectory(folder.resolve("taken"));

    assertThatIOException().isThrownBy(() -> DurableFiles.write(taken, new byte[1]));

    assertThat(folder.toFile().list()).containsExactly("taken");
  }

  @Test
  void theDraftsOfACrashAreDeletedAndNothingElse(@TempDir Path folder) throws IOException {
    Path inner = Files.createDirectory(folder.resolve("inner"));
    Files.createFile(inner.resolve(".state123.draft"));
    Files.createFile(inner.resolve("letter.draft"));
    DurableFiles.write(inner.resolve("state"), new byte[1]);

    DurableFiles.deleteDrafts(folder);

    assertThat(inner.toFile().list()).containsExactlyInAnyOrder("state", "letter.draft");
  }
}
