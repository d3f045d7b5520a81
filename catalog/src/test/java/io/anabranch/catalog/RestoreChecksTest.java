package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.Backups;
import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.Blob;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.store.Location;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import io.anabranch.catalog.state.SavedRecords;
import io.anabranch.model.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the catalog makes sure of before it takes a backup's records. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoreChecksTest {
  @TempDir Path folder;
  @AutoClose private TestCatalog catalog;

  @BeforeEach
  void start() throws IOException {
    catalog = new TestCatalog(folder.resolve("catalog"));
  }

  @Test
  void aBackupOfALaterVersionIsRefused() {
    assertThatThrownBy(() -> restore(Release.VERSIONS.newest() + 1, 0))
        .hasMessageContaining("upgrade finish");
  }

  @Test
  void aSchemaThatTheNodesCannotHoldIsRefused() {
    assertThatThrownBy(() -> restore(null, 1L << 30)).hasMessageContaining("more memory");
  }

  @Test
  void aReplicaThatWasDoneEarlyIsAskedAgain() {
    var slowness = new AtomicInteger(3);
    var first = new AtomicBoolean(true);
    catalog.production.rebuildBy(shard -> {
      if (shard == 0 && !first.getAndSet(false)) {
        throw new SqlException(SqlState.DATA_CORRUPTED, "it has lost its tables");
      }
      return shard > 0 && slowness.decrementAndGet() > 0
          ? new BackupRequests.Working()
          : new BackupRequests.Rebuilt(Schema.EMPTY, 0, null);
    });

    assertThatThrownBy(() -> restore(null, 0)).hasMessageContaining("it has lost its tables");
  }

  @Test
  void aTimeThatExpiresMeanwhileIsNotCalledDamage() {
    catalog.production.rebuildBy(_ -> {
      var later = new IndexFile(2, 2, 1, 5, 5);
      Archive.at(Location.parse(folder.resolve("backup").toString()))
          .put(later, new Index(Duration.ZERO, List.of(), List.of(), null), later);
      throw new SqlException(SqlState.DATA_CORRUPTED, "a file is missing");
    });

    assertThatThrownBy(() -> restore(null, 0)).hasMessageContaining("expired while");
  }

  @Test
  void aReplicaWhoseStoreWasClosedIsAskedAgain() {
    var first = new AtomicBoolean(true);
    catalog.production.rebuildBy(shard -> {
      if (shard > 0) {
        return new BackupRequests.Working();
      }
      throw first.getAndSet(false)
          ? new SqlException(SqlState.SERIALIZATION_FAILURE, "its store was closed")
          : new SqlException(SqlState.DATA_CORRUPTED, "asked again");
    });

    assertThatThrownBy(() -> restore(null, 0)).hasMessageContaining("asked again");
  }

  private void restore(Integer version, long schemaHeapBytes) {
    String location = folder.resolve("backup").toString();
    Archive archive = Archive.at(Location.parse(location));
    int shards = catalog.production.replicas().size();
    archive.claim(UUID.randomUUID(), shards);
    var saved =
        new SavedRecords(
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            null,
            null,
            schemaHeapBytes,
            null);
    Blob records = archive.put(Names.RECORDS, 1, Wire.encode(SavedRecords.class, saved));
    Blob counters =
        archive.put(
            Names.RECORDS, 1, Wire.encode(Index.Counters.class, new Index.Counters(Map.of())));
    archive.put(new Generation(1, Collections.nCopies(shards, new Generation.Base(0, records))));
    var point =
        new Index.Point(1, Instant.EPOCH, Collections.nCopies(shards, 0L), 0, counters, records);
    var index =
        new Index(
            Duration.ZERO,
            Collections.nCopies(shards, new LogEnd(0, null)),
            List.of(point),
            version,
            null);
    var file = IndexFile.of(1, 1, 1, index);
    archive.put(file, index, file);
    catalog.admin.restore(new Backups.Restore(location, null, null), _ -> {});
  }
}
