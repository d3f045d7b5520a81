package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FamiliesTest {
  @Test
  void aFamilyIsGoneEvenIfTheOptionsCannotBeWrittenAfterItsDrop(@TempDir Path folder)
      throws IOException {
    try (var tuning = new Tuning(8 << 20, 16 << 20, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      long family = rocks.families().create();
      rocks.families().settle(family);
      // As on a full disk, the manifest still takes a record, and no new file can be written.
      for (int number = 0; number < 100; number++) {
        Files.createDirectory(folder.resolve("OPTIONS-%06d.dbtmp".formatted(number)));
      }

      rocks.families().drop(family);

      assertThat(rocks.families().settled()).doesNotContain(family);
      rocks.families().flush();
    }
  }
}
