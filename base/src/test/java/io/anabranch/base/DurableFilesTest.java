package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void aFolderWhoseSyncFailedIsSyncedByTheRepeat(@TempDir Path top) throws IOException {
    Path deep = top.resolve("a/b");
    assertThatThrownBy(() ->
            DurableFiles.createFolder(
                deep,
                _ -> {
                  throw new IOException("the disk failed");
                }))
        .hasMessage("the disk failed");

    List<Path> synced = new ArrayList<>();
    DurableFiles.createFolder(deep, synced::add);

    assertThat(synced).containsExactly(top, top.resolve("a"));
  }
}
