package io.anabranch.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.AuditLog;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.Wire;
import io.anabranch.raft.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog's state on disk. */
class CatalogReplicaTest {
  @TempDir Path folder;

  @Test
  void aCheckpointIsInstalledDurablyAndDamageIsDetected() throws IOException {
    CatalogReplica source = open("source");
    var entry = new AuditLog.Entry(1, "now", "admin", "user.add", "u", "");
    source.apply(
        List.of(
            new StateMachine.Command(
                7,
                1,
                Wire.encode(
                    Edit.Batch.class,
                    new Edit.Batch(List.of(new Edit.Count(5), new Edit.Audit(entry)))))));
    assertThat(source.durableIndex()).isZero();
    assertThat(source.checkpoint(folder.resolve("copy"))).isEqualTo(7);
    open("target").install(folder.resolve("copy")).join();
    assertThat(open("target").appliedIndex()).isEqualTo(7);
    assertThat(open("target").state()).isEqualTo(source.state());

    source.flush();
    Path file = folder.resolve("source/catalog.state");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> open("target").install(folder.resolve("source")).join())
        .hasMessageContaining("damaged");
    assertThat(open("source").appliedIndex()).as("the log or a peer refills it").isZero();
    assertThat(folder.resolve("source/catalog.state.damaged")).hasBinaryContent(bytes);
  }

  @Test
  void aSnapshotWithALowerIndexReplacesTheStateOnDiskToo() {
    CatalogReplica source = open("source");
    count(source, 3);
    source.checkpoint(folder.resolve("copy"));
    CatalogReplica diverged = open("diverged");
    count(diverged, 9);
    diverged.flush();
    diverged.install(folder.resolve("copy")).join();
    assertThat(diverged.durableIndex()).isEqualTo(3);
    assertThat(open("diverged").state()).isEqualTo(source.state());
  }

  private static void count(CatalogReplica replica, long index) {
    var edits = new Edit.Batch(List.of(new Edit.Count(index)));
    replica.apply(
        List.of(new StateMachine.Command(index, 1, Wire.encode(Edit.Batch.class, edits))));
  }

  private CatalogReplica open(String name) {
    return new CatalogReplica(folder.resolve(name), new SystemScheduler(), () -> null, _ -> {});
  }
}
