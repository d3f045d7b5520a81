package io.anabranch.store.rocks;

import io.anabranch.base.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

  /**
   * Leaves the folder as it is. Blocks.
   *
   * @param tableCheck looks at the blocks of each table
   */
  public static void verify(Path checkpoint, Consumer<Path> tableCheck) {
    Families.requireManifest(checkpoint);
    List<Path> tables =
        Failures.call(() -> Folders.list(checkpoint)).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .toList();
    tables.forEach(tableCheck);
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
          // RocksDB takes a record with a damaged length for a torn end, and opens an older state.
          if (db.getLiveFilesMetaData().size() != tables.size()) {
            throw Failures.damaged("the manifest of " + checkpoint + " lacks some of its tables");
          }
        } finally {
          handles.forEach(ColumnFamilyHandle::close);
        }
      }
    });
  }
}
