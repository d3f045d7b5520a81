package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.drive.Archiver;
import io.anabranch.backup.drive.BackupHost;
import io.anabranch.backup.drive.Replicas;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Drives a backup of shards that can be put back while it runs. */
class ArchiverTest extends ShardsFixture {
  private static final class Host implements BackupHost {
    final List<String> gaps = new CopyOnWriteArrayList<>();
    final AtomicLong moments = new AtomicLong();
    final AtomicLong numbers = new AtomicLong();
    volatile boolean wanted = true;

    @Override
    public boolean isWanted() {
      return wanted;
    }

    @Override
    public Duration keep() {
      return Duration.ofDays(1);
    }

    @Override
    public long nextNumber() {
      return numbers.incrementAndGet();
    }

    @Override
    public void skipNumbersThrough(long used) {}

    @Override
    public Optional<Records> records(long schemaVersion) {
      moments.incrementAndGet();
      return Optional.of(new Records(0, () -> Bytes.EMPTY));
    }

    @Override
    public void reportGap(String reason) {
      gaps.add(reason);
    }
  }

  private final Host host = new Host();

  @AfterEach
  void stopBackup() {
    host.wanted = false;
  }

  @Test
  void writesThatAShardLosesWhileTheStoreIsDownAreAGap() throws IOException {
    Path store = folder.resolve("backup");
    var backup = new BackupId(Location.parse(store.toString()), UUID.randomUUID());
    Archive.at(backup.location()).claim(backup.owner(), Shards.COUNT);
    var replicas = new Replicas(shards.catalog, shards.scheduler, shards::replicas);
    var archiver = new Archiver(backup, 0, replicas, host, new ReentrantLock());
    archiver.start();
    shards.until(() -> archiver.coverage().isPresent());

    Path away = Files.move(store.resolve("backup"), folder.resolve("unmounted"));
    save(0, "before");
    t.insert(0, 3, 30).count(session);
    long fixed = host.moments.get();
    shards.until(() -> host.moments.get() > fixed + 1);
    Instant withTheRow = Instant.now();
    putBack(0, "before");
    t.insert(0, 4, 40).count(shards.session());
    t.insert(0, 5, 50).count(shards.session());
    long regained = host.moments.get();
    shards.until(() -> host.moments.get() > regained + 1);
    Files.move(away, store.resolve("backup"));
    shards.until(() -> archiver.coverage().orElseThrow().latest().isAfter(withTheRow));

    assertThatThrownBy(() -> Timeline.read(Archive.of(backup)).at(withTheRow))
        .hasMessageContaining("has a gap");
    assertThat(host.gaps).containsExactly("shard 0 has lost writes that the backup holds");
  }
}
