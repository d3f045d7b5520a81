package io.anabranch.store.rocks;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * An empty file which says that the links of an imported family may not be durable.
 *
 * <p>RocksDB records an import in its manifest without syncing the folder, and offers no moment in
 * between. A loss of power could thus leave a manifest that names missing files, and a database
 * that does not open. Nothing uses a family while it is marked, so the next opening drops it.
 */
record ImportMark(Path folder, long family) {
  private static final String PREFIX = "importing-";

  void set() throws IOException {
    Files.write(file(), new byte[0]);
    DurableFiles.sync(folder);
  }

  /** Makes the links durable, and only then the mark's absence. */
  void clear() throws IOException {
    DurableFiles.sync(folder);
    Files.delete(file());
    DurableFiles.sync(folder);
  }

  private Path file() {
    return folder.resolve(PREFIX + family);
  }

  /** Drops the marked families of a database that is closed. */
  static void dropMarked(Path folder, Tuning tuning) throws IOException {
    List<ImportMark> marks =
        Folders.list(folder).stream()
            .map(file -> file.getFileName().toString())
            .filter(name -> name.startsWith(PREFIX))
            .map(name -> new ImportMark(folder, Long.parseLong(name.substring(PREFIX.length()))))
            .toList();
    if (marks.isEmpty()) {
      return;
    }
    try (Rocks rocks = new Rocks(folder, tuning, Rocks.Use.MEND)) {
      marks.stream()
          .map(ImportMark::family)
          .filter(rocks.families().settled()::contains)
          .forEach(rocks.families()::drop);
    }
    for (ImportMark mark : marks) {
      mark.clear();
    }
  }
}
