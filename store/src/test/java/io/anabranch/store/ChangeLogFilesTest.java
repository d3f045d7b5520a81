package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeLogFilesTest {
  private static final int ENTRY_BYTES = 2 << 20;
  private static final int FILES = 3;

  /** A follower opens its first view in a merge, which is the worst time to rewrite its log. */
  @Test
  void areNotRewrittenWhenAViewCloses(@TempDir Path folder) {
    try (var replica = new Replica(folder, Storage.start(256L << 20, Replica.SCHEDULER))) {
      var random = new SplittableRandom(1);
      for (int file = 1; file <= FILES; file++) {
        long position = file;
        var entry = new byte[ENTRY_BYTES];
        random.nextBytes(entry);
        replica.apply(batch -> batch.appendLog(position, 0, Bytes.wrap(entry)));
        replica.store.flush();
      }
      List<Path> written = logFiles(folder);
      assertThat(written).hasSize(FILES);

      for (int view = 0; view < 20; view++) {
        replica.ask(Store::snapshot).close();
        Replica.SCHEDULER.sleep(Duration.ofMillis(100));
      }
      assertThat(logFiles(folder)).containsExactlyInAnyOrderElementsOf(written);
    }
  }

  private static List<Path> logFiles(Path folder) {
    return Folders.list(folder).stream()
        .filter(file -> file.toString().endsWith(".sst") && file.toFile().length() >= ENTRY_BYTES)
        .toList();
  }
}
