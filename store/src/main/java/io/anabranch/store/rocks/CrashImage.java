package io.anabranch.store.rocks;

import io.anabranch.base.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDB;

/** A copy of a database as of its last flush. RocksDB's own checkpoint would flush first. */
final class CrashImage {
  private CrashImage() {}

  static void link(Path database, RocksDB.LiveFiles live, Path target) throws IOException {
    DurableFiles.createFolder(target);
    for (String file : live.files) {
      String name = Path.of(file).getFileName().toString();
      if (name.endsWith(".sst")) {
        Files.createLink(target.resolve(name), database.resolve(name));
      } else if (name.startsWith("MANIFEST")) {
        // A failed write may have left part of a record after the live ones.
        try (var manifest = Files.newInputStream(database.resolve(name))) {
          DurableFiles.write(
              target.resolve(name), manifest.readNBytes(Math.toIntExact(live.manifestFileSize)));
        }
        DurableFiles.write(
            target.resolve("CURRENT"), (name + "\n").getBytes(StandardCharsets.UTF_8));
      }
    }
    DurableFiles.sync(target);
  }
}
