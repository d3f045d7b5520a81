package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GentleDeletionTest {
  private static final int STEP = (int) GentleDeletion.STEP_BYTES;

  @Test
  void freesAFileAStepAtATimeAndLeavesOneThatHasAnotherLink(@TempDir Path root) throws IOException {
    Path folder = Files.createDirectory(root.resolve("trash"));
    Path own = Files.write(folder.resolve("own"), new byte[4 * STEP]);
    Path kept = Files.write(root.resolve("kept"), new byte[3 * STEP]);
    Files.createLink(folder.resolve("shared"), kept);

    assertThat(GentleDeletion.shrink(own)).isTrue();
    assertThat(own).hasSize(3 * STEP);

    GentleDeletion.delete(new SystemScheduler(), folder);
    assertThat(folder).doesNotExist();
    assertThat(kept).hasSize(3 * STEP);
  }
}
