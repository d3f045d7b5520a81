package io.anabranch.store.rocks;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;

/**
 * Checks a checkpoint's list of files and every block in them. It shares nothing with a store, so
 * it neither evicts one's cache nor keeps one from closing.
 */
public final class Checksums {
  private static final int OPENING_THREADS = 2;

  private Checksums() {}

  /** Leaves the folder as it is. Blocks. */
  public static void verify(Path checkpoint) {
    if (!Files.exists(checkpoint.resolve("CURRENT"))) {
      throw Failures.damaged(checkpoint + " is not a checkpoint");
    }
    String path = checkpoint.toString();
    Failures.run(() -> {
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      try (var database = new DBOptions().setMaxFileOpeningThreads(OPENING_THREADS);
          var family = new ColumnFamilyOptions();
          RocksDB db =
              RocksDB.openReadOnly(
                  database,
                  path,
                  Families.listedIn(checkpoint).stream()
                      .map(number -> new ColumnFamilyDescriptor(Families.name(number), family))
                      .toList(),
                  handles)) {
        try {
          db.verifyChecksum();
        } finally {
          handles.forEach(ColumnFamilyHandle::close);
        }
      }
    });
  }
}
