package io.anabranch.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a backup must neither delete nor write, whatever its folder seems to hold. */
class SweepTest {
  @TempDir Path top;
  private Path folder;
  private Archive archive;

  @BeforeEach
  void claim() {
    folder = top.resolve("backup");
    var backup = new BackupId(Location.parse(folder.toString()), UUID.randomUUID());
    Archive.at(backup.location()).claim(backup.owner(), 1);
    archive = Archive.of(backup);
  }

  @Test
  void aGenerationWhoseIndexesWereOverlookedKeepsItsBase() {
    List<IndexFile> all = List.of(add(1), add(2), add(3), add(4));
    new Sweep(archive).keep(List.of(all.get(1), all.get(3)));
    assertThat(folder.resolve("shard-0/bases/0000000001")).doesNotExist();
    assertThat(folder.resolve("shard-0/bases/0000000003")).isNotEmptyDirectory();
  }

  @Test
  void versionsThatCannotBeErasedAreReportedAndStopNoDeletion() {
    List<IndexFile> all = List.of(add(1), add(2));
    Failpoints.listen(point -> {
      if (point.startsWith("backup.erase")) {
        throw new SqlException(SqlState.IO_ERROR, "Access Denied");
      }
    });
    try {
      assertThatThrownBy(() -> new Sweep(archive).keep(List.of(all.getLast())))
          .hasMessageContainingAll("the bucket keeps versions", "Access Denied");
    } finally {
      Failpoints.listen(null);
    }
    assertThat(folder.resolve("shard-0/bases/0000000001")).doesNotExist();
  }

  @Test
  void otherPeoplesFilesStay() throws IOException {
    Path theirs =
        Files.createFile(
            Files.createDirectories(folder.resolve("records/2026")).resolve("invoice.pdf"));
    new Sweep(archive).keep(List.of(add(5000)));
    assertThat(theirs).exists();
  }

  @Test
  void aFailedStatFailsTheListing() throws IOException {
    Path loop = Files.createDirectory(folder.resolve("moments")).resolve("0000000001");
    Files.createSymbolicLink(loop, loop);
    assertThatThrownBy(() -> Timeline.read(archive)).hasMessageContaining("could not list");
  }

  @Test
  void aBareMountPointIsNeitherWrittenNorBelieved() throws IOException {
    add(1);
    Files.move(folder, top.resolve("away"));
    assertThatThrownBy(() -> add(2)).hasMessageContaining("are gone");
    assertThatThrownBy(() -> archive.generation(1)).hasMessageContaining("are gone");
    assertThatThrownBy(() -> archive.list(Names.RECORDS, _ -> {})).hasMessageContaining("are gone");
    assertThat(folder).doesNotExist();
  }

  private IndexFile add(long id) {
    Blob manifest =
        archive.put(
            Names.bases(0),
            id,
            Wire.encode(BaseFiles.class, new BaseFiles(Bytes.EMPTY, List.of())));
    archive.put(new Generation(id, List.of(new Generation.Base(0, manifest))));
    return new IndexFile(id, id, 1, 0, 0);
  }
}
