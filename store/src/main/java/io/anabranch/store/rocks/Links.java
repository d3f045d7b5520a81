package io.anabranch.store.rocks;

import io.anabranch.base.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** Hard links to one consistent set of a family's files. RocksDB never shortens a linked file. */
record Links(RocksDB db, ColumnFamilyHandle family, Path folder, String prefix) {
  /** A try fails if a compaction ends between listing the files and linking them. */
  private static final int MOST_TRIES = 20;

  List<TableFile> make(Predicate<TableFile> wanted) throws IOException {
    for (int tries = 1; ; tries++) {
      List<TableFile> links = new ArrayList<>();
      try {
        for (SstFileMetaData file : files()) {
          Path target = Path.of(file.path(), file.fileName());
          TableFile link = TableFile.of(prefix + target.getFileName() + ".link", file);
          if (wanted.test(link)) {
            Files.deleteIfExists(folder.resolve(link.name()));
            Files.createLink(folder.resolve(link.name()), target);
            links.add(link);
          }
        }
        return links;
      } catch (NoSuchFileException e) {
        links.forEach(link -> Folders.delete(folder.resolve(link.name())));
        if (tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  private List<SstFileMetaData> files() {
    return db.getColumnFamilyMetaData(family).levels().stream()
        .flatMap(level -> level.files().stream())
        .toList();
  }
}
