package io.anabranch.store.build;

import io.anabranch.base.Caching;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.sst.MergeScan;
import java.nio.file.Path;
import java.util.List;

/** What a task reads: a range of a space, from tables in a folder, as of a sequence number. */
record FileRange(
    String folder,
    Caching caching,
    List<TableFile> files,
    Space space,
    KeyRange range,
    long sequence) {
  MergeScan scan() {
    return new MergeScan(Path.of(folder), caching, files, space, range, sequence);
  }
}
